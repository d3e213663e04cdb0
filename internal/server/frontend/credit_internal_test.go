package frontend

import (
	"slices"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/server/call"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/shared/transport"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

// creditedSocket keeps the credits that come by themselves.
type creditedSocket struct {
	transport.Socket
	credits []*pb.Credit
}

func (s *creditedSocket) Write(frame []byte) (int, error) {
	notice := new(pb.Reply)
	must.Do(notice.UnmarshalVT(frame[transport.FrameHeader:]))
	s.credits = append(s.credits, notice.Credit)
	return 0, nil
}

func (s *creditedSocket) calls() (calls uint32) {
	for _, c := range s.credits {
		calls += c.Calls
	}
	return calls
}

// waitFor lets some time pass, in which impatient calls wait so long to be read.
func (r *portRig) waitFor(d, wait time.Duration) {
	for end := r.l.now + d; r.l.now < end; {
		r.l.now, r.l.rotation = r.l.now+creditPoll, wait
		r.l.target.note(leastTarget, r.l.now)
		r.l.giveCredits()
	}
}

func (r *portRig) newConn(role pki.Role) *Conn {
	l := r.l
	return &Conn{socket: new(creditedSocket), caller: caller{loop: l, payer: payer{budget: &l.budget, account: l.budget.open(pki.Identity{Role: role})}}}
}

// replyTo returns the reply to a request, as the leader's node has made it and this one has marked it.
func (c *Conn) replyTo(request *pb.Request) *pb.Reply {
	reply := &pb.Reply{QueueMs: 1, Credit: &pb.Credit{Calls: 100}}
	c.loop.markCredit(receivedOn(c, request), reply)
	return reply.CloneVT()
}

var aRead = &pb.Request{Object: "o", Call: &pb.Request_Read{Read: &pb.Read{Limit: 1}}}

func TestOnlyAStandingQueueLeavesAClientWithoutCredit(t *testing.T) {
	const none = -1
	for name, test := range map[string]struct {
		wait    time.Duration
		role    pki.Role
		request *pb.Request
		calls   int
		queueMs uint32
	}{
		"a commit":      {200 * ms, pki.Client, commitOf(10, 1000), 0, 250},
		"no deadline":   {200 * ms, pki.Client, commitOf(10, 0), 0, 0},
		"a read":        {200 * ms, pki.Client, aRead, 0, 0},
		"an admin":      {200 * ms, pki.Admin, commitOf(10, 1000), 1, 0},
		"a node":        {200 * ms, pki.Node, commitOf(10, 1000), none, 0},
		"a short queue": {leastTarget, pki.Client, commitOf(10, 100), none, 0},
	} {
		r := newPortRig(DefaultLimits)
		r.waitFor(time.Second, test.wait)
		reply, calls := r.newConn(test.role).replyTo(test.request), none
		if credit := reply.Credit; credit != nil {
			calls = int(credit.Calls)
			must.Equal(t, credit.ForReads, test.request == aRead)
		}
		if calls != test.calls || reply.QueueMs != test.queueMs {
			t.Errorf("%s: the reply is %v", name, reply)
		}
	}
}

func TestTheListedGetOneCreditEachInTurnOnceTheLoopHasRoom(t *testing.T) {
	r := newPortRig(DefaultLimits)
	r.waitFor(time.Second, time.Second)
	var sockets []*creditedSocket
	for range 100 {
		c := r.newConn(pki.Client)
		c.replyTo(commitOf(10, 0))
		c.replyTo(commitOf(10, 0))
		sockets = append(sockets, c.socket.(*creditedSocket))
	}
	credited := func() int {
		first := slices.IndexFunc(sockets, func(s *creditedSocket) bool { return s.calls() == 0 })
		for i, s := range sockets {
			must.Equal(t, s.calls() == 1, first < 0 || i < first)
		}
		return first
	}
	r.waitFor(time.Minute, time.Second)
	must.Equal(t, credited(), 0)
	renewals := sockets[0].credits
	must.Equal(t, len(renewals) >= int(time.Minute/mostBusy) && len(renewals) < 15, true)
	must.Equal(t, renewals[0].Number < renewals[1].Number, true)

	r.waitFor(50*ms, 0)
	must.Equal(t, credited() > 0 && credited() < 25, true)
	r.waitFor(settleTime, 0)
	must.Equal(t, credited(), -1)
	must.Equal(t, r.newConn(pki.Client).replyTo(aRead).Credit, nil)
}

func TestClientsThatIgnoreCreditsDoNotStarveTheListed(t *testing.T) {
	r := newPortRig(DefaultLimits)
	r.waitFor(time.Second, 150*ms)
	c := r.newConn(pki.Client)
	c.replyTo(commitOf(10, 0))
	r.waitFor(starvedAfter+time.Second/4, 150*ms)
	must.Equal(t, c.socket.(*creditedSocket).calls(), 1)
}

func TestABusyConnectionsRepliesPayForFewerCallsTheLongerThoseWait(t *testing.T) {
	for wait, want := range map[time.Duration]uint32{0: 133, leastTarget: 100, 250 * ms: 50, 1850 * ms: 10} {
		r := newPortRig(DefaultLimits)
		r.waitFor(time.Second, time.Second)
		r.waitFor(creditPoll, wait)
		c, calls := r.newConn(pki.Client), uint32(0)
		c.claims[writes].underWay = 1
		for range 100 {
			calls += c.replyTo(commitOf(10, 0)).Credit.Calls
		}
		must.Equal(t, calls, want)
	}
}

func TestAConnectionThatIsDownToOneCallGetsMoreOnceThereIsRoom(t *testing.T) {
	r := newPortRig(DefaultLimits)
	r.waitFor(time.Second, time.Second)
	r.waitFor(creditPoll, 0)
	c, calls := r.newConn(pki.Client), uint32(0)
	for range 4 {
		calls += c.replyTo(commitOf(10, 0)).Credit.Calls
	}
	must.Equal(t, calls, 5)
}

func TestALineOfDatagramsIsAcknowledgedAndRationedUntilItHasEnded(t *testing.T) {
	r := newPortRig(DefaultLimits)
	clients := r.crowd(8*leastWindow, commitOf(10, 1000))
	for range 4 {
		r.turn(0)
		r.turn(100 * ms)
		r.answerAll()
	}
	r.turn(0)
	must.Equal(t, r.begun[0].Queued, 400*ms) // The metrics count that too.
	late := r.newClient("late")
	late.send(1, commitOf(10, 1000))
	r.turn(0)
	ack := late.heard()[0]
	must.Equal(t, ack.UnderWay && ack.BusyForMs >= 400 && ack.Credit.LapseMs > 0 && ack.Credit.Calls == 0, true)

	r.answerAll()
	r.turn(time.Second) // The callers of the rest have given up.
	for range 5 * time.Second / creditPoll {
		r.turn(creditPoll)
	}
	for _, c := range []rigClient{clients[3*leastWindow], clients[len(clients)-1]} {
		heard := c.heard()
		last := heard[len(heard)-1]
		must.Equal(t, last.Credit.Calls == 1 && last.Credit.Number != 0 && last.Tag == 1, true)
	}
	must.Equal(t, r.l.port.dropped[expired].Load() >= leastWindow, true)
	r.holdsNothing(t)
}

// A client of release 0.6 ignores Reply.credit, and may still wait for the call whose tag that has.
func TestNoCreditByDatagramLooksLikeTheAnswerToACall(t *testing.T) {
	for name, request := range map[string]*pb.Request{"writes": commitOf(10, 0), "reads": aRead} {
		r := newPortRig(DefaultLimits)
		r.waitFor(time.Second, time.Second)
		c := r.newClient("client")
		c.send(1, request)
		r.turn(0)
		r.waitFor(creditPoll, time.Second)
		r.answerAll()
		r.turn(0)
		r.waitFor(2*mostBusy, time.Second)
		r.waitFor(settleTime, 0)
		r.turn(0)
		notices := slices.DeleteFunc(c.heard(), func(reply *pb.Reply) bool { return reply.Credit.GetNumber() == 0 })
		must.Equal(t, len(notices) > 1 && notices[len(notices)-1].Credit.Calls == 1, true)
		for _, notice := range notices {
			if !notice.UnderWay && !notice.QueueEnded {
				t.Errorf("%s: %v passes for an answer", name, notice)
			}
		}
	}
}

func TestCallsThatWaitForASilentLeaderCauseNoRationing(t *testing.T) {
	r := newPortRig(DefaultLimits)
	for range 30 { // One shard in ten still answers.
		r.crowd(10, aRead)
		for tag := range uint64(100) {
			r.newClient("writer").send(tag+uint64(r.l.now), commitOf(10, 1000))
		}
		r.turn(20 * ms)
		r.begun = slices.DeleteFunc(r.begun, func(c *call.Call) bool { return c.Request.GetRead() == nil })
		r.answerAll()
		r.turn(ms)
	}
	must.Equal(t, r.l.port.delayOf(writes) > 4*leastTarget, true)
	must.Equal(t, r.l.standing.until, 0)
}

func TestCommitsGoBeforePreparesAndReadsButStopNeither(t *testing.T) {
	r := newPortRig(DefaultLimits)
	r.crowd(maxBegun, aRead)
	for i, request := range []*pb.Request{{Object: "o", Call: &pb.Request_Prepare{Prepare: new(pb.Prepare)}}, commitOf(10, 0)} {
		for tag := range uint64(maxBegun) {
			r.newClient("writer").send(uint64(i*maxBegun)+tag+1, request)
		}
	}
	r.turn(0)
	var begun [lines]int
	for _, c := range r.begun {
		for i := range begun {
			if r.l.port.lineFor(c.Request) == &r.l.port.lines[i] {
				begun[i]++
			}
		}
	}
	must.Equal(t, begun, [lines]int{committing: maxBegun * 3 / 4, preparing: maxBegun / 8, reading: maxBegun / 8})
}
