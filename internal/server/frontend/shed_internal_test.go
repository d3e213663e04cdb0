package frontend

import (
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/server/call"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

// serving returns a loop that answers 1,000 calls a second, each after a time, and has so many under way.
func serving(each time.Duration, underWay int) *loop {
	l := &loop{Server: new(Server), returned: host.NewMailbox[*call.Call](host.Real)}
	for range 1000 {
		l.now += time.Millisecond
		l.countAnswer(&received{Call: call.Call{Request: &pb.Request{Object: "a"}, Reply: new(pb.Reply), Arrived: l.now - each}})
	}
	l.answers.underWay = underWay
	return l
}

func TestOnlyCallsThatWouldBeAnsweredTooLateAreShed(t *testing.T) {
	commit := func(patience uint32) *pb.Request {
		return &pb.Request{PatienceMs: patience, Call: &pb.Request_Commit{Commit: new(pb.Transaction)}}
	}
	resolve := &pb.Request{PatienceMs: 1000, Call: &pb.Request_Resolve{Resolve: new(pb.Resolve)}}
	for name, test := range map[string]struct {
		loop    *loop
		request *pb.Request
		role    pki.Role
		unread  time.Duration
		shed    bool
	}{
		"a long queue":                    {serving(2*time.Second, 2000), commit(1000), pki.Client, 0, true},
		"a long wait to be read":          {serving(time.Millisecond, 1), commit(1000), pki.Client, 1100 * time.Millisecond, true},
		"a commit gives way first":        {serving(1500*time.Millisecond, 2000), commit(2000), pki.Client, 0, true},
		"a resolve does not":              {serving(800*time.Millisecond, 2000), resolve, pki.Client, 0, false},
		"nor does a lookup":               {serving(800*time.Millisecond, 2000), &pb.Request{PatienceMs: 1000, Call: &pb.Request_Lookup{Lookup: new(pb.Lookup)}}, pki.Client, 0, false},
		"a patient caller":                {serving(2*time.Second, 2000), commit(10000), pki.Client, 0, false},
		"no deadline":                     {serving(2*time.Second, 2000), commit(0), pki.Client, 0, false},
		"an admin":                        {serving(2*time.Second, 2000), commit(1000), pki.Admin, 0, false},
		"a call that a node has accepted": {serving(2*time.Second, 2000), commit(1000), pki.Node, 0, false},
		"slow disks and no crowd":         {serving(900*time.Millisecond, 900), commit(1000), pki.Client, 0, false},
		"a burst on a quick node":         {serving(time.Millisecond, 50000), commit(1000), pki.Client, 0, false},
		"a commit with time left":         {serving(time.Millisecond, 1), commit(1000), pki.Client, 900 * time.Millisecond, false},
		"a resolve with time left":        {serving(time.Millisecond, 1), resolve, pki.Client, 800 * time.Millisecond, false},
		"a resolve with none":             {serving(time.Millisecond, 1), resolve, pki.Client, 1100 * time.Millisecond, true},
	} {
		t.Run(name, func(t *testing.T) {
			l, c := test.loop, &Conn{caller: caller{loop: test.loop, payer: payer{account: new(account)}}}
			c.account.key.role = test.role
			call := receivedOn(c, test.request)
			call.sentAt -= test.unread
			must.Equal(t, l.shed(call), test.shed)
			must.Equal(t, call.Reply.GetStatus() == pb.Reply_BUSY, test.shed && test.unread == 0)
		})
	}
}

func TestRetryBehindAnExpiredRequestIsServed(t *testing.T) {
	l := serving(time.Millisecond, 1)
	c := &Conn{caller: caller{loop: l, payer: payer{account: new(account)}}}
	c.account.key.role = pki.Client
	l.date(receivedOn(c, &pb.Request{SentMs: 1<<32 - 5000}))
	c.emptyAt = l.now
	l.now += 25 * time.Second
	for try := range uint32(3) {
		request := &pb.Request{PatienceMs: 10000, SentMs: 1<<32 - 5000 + try*10000, Call: &pb.Request_Commit{Commit: new(pb.Transaction)}}
		r := receivedOn(c, request)
		l.date(r)
		must.Equal(t, l.shed(r), try < 2)
	}
}

func TestAnAdminsFloodIsShedButNotItsOnlyCall(t *testing.T) {
	l := serving(2*time.Second, 2000)
	c := &Conn{caller: caller{loop: l, payer: payer{account: new(account)}}}
	c.account.key.role = pki.Admin
	for calls := range 3 {
		r := receivedOn(c, commitOf(10, 1000))
		l.countBegun(r, 1)
		must.Equal(t, l.shed(r), calls > 0)
	}
}

func receivedOn(c *Conn, request *pb.Request) *received {
	r := &received{Call: call.Call{Request: request}, from: &c.caller, conn: c, sentAt: c.loop.now}
	r.Replier = r
	return r
}

func TestAReplyBeyondItsChargeNeedsCredit(t *testing.T) {
	for held, want := range map[int]pb.Reply_Status{0: pb.Reply_OK, DefaultLimits.Conn - 1<<10: pb.Reply_BUSY} {
		b := &budget{Limits: DefaultLimits}
		p := &payer{budget: b, account: b.open(pki.Identity{Role: pki.Client}), held: held}
		r := &received{Call: call.Call{Reply: &pb.Reply{RecordPage: make([]byte, 1<<20)}}, charge: firstReplyGuess}
		p.admitReply(r)
		must.Equal(t, r.Reply.Status, want)
	}
}
