package frontend

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/server/access"
	"github.com/ledgerlock/ledgerlock/internal/server/call"
	"github.com/ledgerlock/ledgerlock/internal/shared/datagram"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/shared/transport"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

// portRig is one loop, which the test drives step by step. It is also that loop's port, clock and handler.
type portRig struct {
	transport.Port
	host.Runtime
	Handler
	l       *loop
	key     *datagram.TicketKey
	arrived []transport.Datagram
	sent    [][]byte
	begun   []*call.Call
}

var rigStart = time.Unix(1_800_000_000, 0)

func newPortRig(limits Limits) *portRig {
	r := &portRig{Runtime: host.Real, key: datagram.NewTicketKey(1, [32]byte{}, nil)}
	s := &Server{budget: budget{Limits: limits}, replays: newReplays(), Config: Config{Runtime: r, Limits: limits, Poison: true, Datagrams: Datagrams{
		Key: func(uint32) (*datagram.TicketKey, bool) { return r.key, false }, Now: r.Now, Ended: func() bool { return false },
	}}}
	r.l = &loop{Server: s, handler: r, now: time.Minute, returned: host.NewMailbox[*call.Call](host.Real), port: port{socket: r}}
	r.l.port.vacated = host.NewMailbox[seating](host.Real)
	return r
}

func (r *portRig) Elapsed() time.Duration { return r.l.now }
func (r *portRig) Now() time.Time         { return rigStart.Add(r.l.now) }
func (r *portRig) Flush()                 {}

func (r *portRig) Receive() (batch []transport.Datagram) {
	n := min(len(r.arrived), transport.PortBatch)
	batch, r.arrived = r.arrived[:n], r.arrived[n:]
	return batch
}

func (r *portRig) Send(p []byte, _ transport.Source)             { r.sent = append(r.sent, slices.Clone(p)) }
func (r *portRig) HandleDatagram(_ *access.Sender, c *call.Call) { r.begun = append(r.begun, c) }
func (r *portRig) ReplyingByDatagram(*call.Call)                 {}

// turn lets some time pass, and takes one.
func (r *portRig) turn(after time.Duration) {
	l := r.l
	l.now += after
	l.reply(l.returned.Take())
	for l.readAfter = 0; l.drainPort(); {
	}
	l.beginWaiting()
	l.behind = l.port.any()
	l.giveCredits()
	l.sweep()
}

func (r *portRig) answerAll() {
	for _, c := range r.begun {
		c.Answer(new(pb.Reply))
	}
	r.begun = nil
}

// holdsNothing checks what a loop must have come back to once its calls have ended.
func (r *portRig) holdsNothing(t *testing.T) {
	t.Helper()
	l := r.l
	accounts := 0
	for i := range l.budget.books {
		book := &l.budget.books[i]
		accounts += len(book.others)
		if book.first != nil {
			accounts++
		}
	}
	must.Equal(t, fmt.Sprint(len(l.port.byTicket), l.port.assembling, len(l.rations[writes].listed)+len(l.rations[reads].listed), accounts, l.Held(), l.answers.underWay), "0 0 0 0 0 0")
}

type rigClient struct {
	*datagram.Client
	rig *portRig
}

func (r *portRig) newClient(name string) rigClient {
	var keys datagram.Keys
	copy(keys.Down[:], name)
	sealed := must.Get(r.key.Seal(keys, &pki.Identity{Role: pki.Client, Name: name}, rigStart.Add(time.Hour)))
	return rigClient{must.Get(datagram.NewClient(sealed, keys)), r}
}

func (c rigClient) parts(tag uint64, request *pb.Request) (parts []transport.Datagram) {
	for part := range datagram.Split(must.Get(c.Seal(nil, datagram.Header{Tag: tag, Date: c.rig.Now()}, must.Get(request.MarshalVT()), 0))) {
		parts = append(parts, transport.Datagram{Payload: part})
	}
	return parts
}

func (c rigClient) send(tag uint64, request *pb.Request) {
	c.rig.arrived = append(c.rig.arrived, c.parts(tag, request)...)
}

// heard returns all that has been sent to the client.
func (c rigClient) heard() (replies []*pb.Reply) {
	for _, sent := range c.rig.sent {
		if part, err := c.Open(slices.Clone(sent)); err == nil {
			replies = append(replies, &pb.Reply{Tag: part.Tag})
			must.Do(replies[len(replies)-1].UnmarshalVT(part.Piece))
		}
	}
	return replies
}

func commitOf(size int, patienceMs uint32) *pb.Request {
	return &pb.Request{Object: "o", PatienceMs: patienceMs, Call: &pb.Request_Commit{Commit: &pb.Transaction{Ciphertext: make([]byte, size)}}}
}

var (
	aResolve = &pb.Request{Object: "o", Call: &pb.Request_Resolve{Resolve: new(pb.Resolve)}}
	aPing    = &pb.Request{Call: &pb.Request_Ping{Ping: new(pb.Ping)}}
)

// crowd has so many clients send a request each.
func (r *portRig) crowd(size int, request *pb.Request) (clients []rigClient) {
	for i := range size {
		clients = append(clients, r.newClient(fmt.Sprint("crowd-", i)))
		clients[i].send(1, request)
	}
	return clients
}

func TestPingsAndResolvesGoAheadOfWaitingCommits(t *testing.T) {
	r := newPortRig(DefaultLimits)
	r.crowd(3*maxBegun, commitOf(1400, 0))
	last := r.newClient("last")
	last.send(1, aResolve)
	last.send(2, aPing)
	r.turn(0)
	must.Equal(t, len(r.arrived), 0)
	must.Equal(t, r.begun[0].Request.GetPing() != nil && r.begun[1].Request.GetResolve() != nil, true)
	must.Equal(t, len(r.begun), 1+maxBegun)

	r.answerAll()
	r.crowd(3*maxBegun, aResolve)
	r.turn(0)
	must.Equal(t, len(slices.DeleteFunc(r.begun, func(c *call.Call) bool { return c.Request.GetCommit() == nil })), maxBegun/4)
}

func TestCallsThatGetNoAnswerHoldTheWindowOnlyForAMoment(t *testing.T) {
	r := newPortRig(DefaultLimits)
	r.crowd(3*leastWindow, commitOf(10, 0))
	beginsIn := func(d time.Duration) int {
		before := len(r.begun)
		for range 10 {
			r.turn(d / 10)
		}
		return len(r.begun) - before
	}
	must.Equal(t, beginsIn(leaseTime), leastWindow)
	stuck := r.begun
	r.begun = stuck[:10]
	r.answerAll()
	must.Equal(t, beginsIn(0), 10)
	must.Equal(t, beginsIn(leaseTime+leaseTime/2) >= leastWindow-10, true)
	r.begun = append(r.begun, stuck[10:]...)
	for len(r.begun) > 0 {
		r.answerAll()
		r.turn(0)
	}
	must.Equal(t, r.l.port.places, [2]int{})
	r.holdsNothing(t)
}

func TestAPauseOfTheProcessIsNoQueue(t *testing.T) {
	r := newPortRig(DefaultLimits)
	r.crowd(3*leastWindow, commitOf(10, 0))
	r.turn(0)
	resumedAt := r.l.now + 3*time.Second
	r.l.RunningSince = func(time.Duration) time.Duration { return resumedAt }
	r.answerAll()
	r.turn(3 * time.Second)
	must.Equal(t, r.l.portQueue(), 0)
	r.turn(2 * answerWindow)
	must.Equal(t, r.l.portQueue(), 2*answerWindow)
}

func TestCallsThatWaitForALeaderLeaveTheWindowAtOnce(t *testing.T) {
	r := newPortRig(DefaultLimits)
	r.crowd(2*leastWindow, commitOf(10, 0))
	for range 10 {
		r.turn(0)
	}
	for _, c := range r.begun[:100] {
		c.Replier.NoteParked()
		c.Replier.NoteParked()
	}
	r.turn(0)
	must.Equal(t, len(r.begun), leastWindow+100)
	for len(r.begun) > 0 {
		r.answerAll()
		r.turn(0)
	}
	must.Equal(t, r.l.port.places, [2]int{})
	r.holdsNothing(t)
}

func TestANameGetsItsShareOfDatagramsWithAnyNumberOfTickets(t *testing.T) {
	r := newPortRig(Limits{Conn: 64 << 10, Name: 96 << 10, Node: 1 << 20, Floor: 4 << 10, Stall: time.Minute})
	for range 10 {
		flooder := r.newClient("flooder")
		for tag := range uint64(100) {
			flooder.send(tag, commitOf(1400, 0))
		}
	}
	r.turn(0)
	must.Equal(t, r.l.Held() > 64<<10 && r.l.Held() <= 96<<10, true)
	flood := len(r.begun)
	r.newClient("other").send(1, commitOf(1400, 0))
	r.turn(0)
	must.Equal(t, len(r.begun), flood+1)
	r.answerAll()
	r.turn(0)
	r.holdsNothing(t)
}

func TestADatagramThatIsNotAuthenticTakesNoMemory(t *testing.T) {
	r := newPortRig(DefaultLimits)
	forged := r.newClient("victim").parts(1, commitOf(1400, 0))[0].Payload
	forged[20]++
	batch := []transport.Datagram{{Payload: forged}, {Payload: []byte(strings.Repeat("\x01", 500))}, {}}
	must.Equal(t, testing.AllocsPerRun(10, func() { r.arrived = batch; r.l.drainPort() }), 0)
	must.Equal(t, len(r.sent), 0)
	r.holdsNothing(t)
}

// Parts are lost, repeated and reordered, copies overlap, and budgets run out. No call may change, or stay charged.
func TestAnyDeliveryOfDatagramsLeavesNothingBehind(t *testing.T) {
	for seed := range uint64(20) {
		r, random := newPortRig(Limits{Conn: 24 << 10, Name: 32 << 10, Node: 48 << 10, Floor: 8 << 10, Stall: time.Minute}), rand.New(rand.NewPCG(seed, 0))
		clients, served := []rigClient{r.newClient("a"), r.newClient("a"), r.newClient("b"), r.newClient("c")}, 0
		sizeOf := func(tag uint64) int { return int(tag) * 500 }
		for range 200 {
			for range random.IntN(12) {
				tag := random.Uint64N(8)
				for _, part := range clients[random.IntN(len(clients))].parts(tag, commitOf(sizeOf(tag), random.Uint32N(3)*300)) {
					for range []int{0, 1, 1, 1, 1, 2}[random.IntN(6)] {
						late := transport.Datagram{Payload: slices.Clone(part.Payload), Waited: time.Duration(random.IntN(400)) * time.Millisecond}
						r.arrived = slices.Insert(r.arrived, max(len(r.arrived)-random.IntN(3), 0), late)
					}
				}
			}
			r.turn(time.Duration(random.IntN(300)) * time.Millisecond)
			for _, c := range r.begun {
				must.Equal(t, len(c.Request.GetCommit().Ciphertext), sizeOf(c.Request.Tag))
			}
			if random.IntN(3) == 0 {
				served += len(r.begun)
				r.answerAll()
			}
		}
		r.answerAll()
		r.turn(2 * assemblyTime)
		r.holdsNothing(t)
		must.Equal(t, served > 100, true)
	}
}

// falseReplays adds the two parts of so many commits from a fleet to one filter, and counts those that are not taken for new.
func falseReplays(t *testing.T, filters *replays, commits int) (wrong int) {
	random, scratch := rand.NewChaCha8([32]byte{}), new([16]byte)
	var first datagram.Part
	for i := range commits {
		var part datagram.Part
		_, _ = random.Read(part.Copy[:])
		name := string(part.Copy[:2])
		for part.Index = range 2 {
			if filters.add(rigStart, name, &part, scratch) != isNew {
				wrong++
			}
			if i == 0 {
				first = part
			}
			if filters.add(rigStart, name, &part, scratch) == isNew || filters.add(rigStart, name, &first, scratch) == isNew {
				t.Fatal("a replay has passed")
			}
		}
	}
	return wrong
}

func TestNoNewDatagramIsTakenForAReplay(t *testing.T) {
	const commits = 100_000 * int(filterSpan/time.Second)
	must.Equal(t, falseReplays(t, newReplays(), commits), 0)
}

func TestAFullTableOfNoncesTakesNoMoreAndForgetsNone(t *testing.T) {
	const room = mostSlots / 4 * 3
	var table nonceTable
	for hash := range uint64(room) {
		must.Equal(t, table.add(hash*7, 1), isNew)
	}
	must.Equal(t, table.add(room*7, 1), overShare)
	for hash := range uint64(room) {
		must.Equal(t, table.add(hash*7, 1), seenBefore)
		must.Equal(t, table.add(hash*7, 0), isNew)
	}
	must.Equal(t, len(table.slots), mostSlots)
}

func TestOneNameCannotFillTheFilterForOthers(t *testing.T) {
	filters, scratch, taken := newReplays(), new([16]byte), 0
	for i := range uint64(filterTables * mostSlots) {
		var part datagram.Part
		binary.LittleEndian.PutUint64(part.Copy[:], i)
		if filters.add(rigStart, "thief", &part, scratch) == isNew {
			taken++
		}
	}
	must.Equal(t, taken, noncesOfName)
	must.Equal(t, falseReplays(t, filters, 20_000) < 100, true) // A few share the thief's count.
}

func TestTheWindowHasRoomForFarMoreReadsOfHeads(t *testing.T) {
	r := newPortRig(DefaultLimits)
	r.crowd(2*seatsOfPlace*leastWindow, &pb.Request{Object: "o", Call: &pb.Request_Read{Read: new(pb.Read)}})
	for range 2 * seatsOfPlace * leastWindow / maxBegun {
		r.turn(0)
	}
	must.Equal(t, len(r.begun), seatsOfPlace*leastWindow)
	for len(r.begun) > 0 {
		r.answerAll()
		r.turn(0)
	}
	must.Equal(t, r.l.port.places, [2]int{})
	r.holdsNothing(t)
}

func TestALoopThatReadsAuthenticDatagramsLateSaysSoUnlessItWasPaused(t *testing.T) {
	r := newPortRig(DefaultLimits)
	r.l.Pace = host.NewPace(r, host.PaceConfig{})
	isUnheardAfter := func(waited time.Duration) bool {
		r.crowd(1, aPing)
		r.arrived[0].Waited = waited
		r.turn(0)
		return r.l.Pace.Unheard()
	}
	must.Equal(t, isUnheardAfter(unheardAfter), false)
	r.arrived = []transport.Datagram{{Payload: make([]byte, 100), Waited: time.Second}}
	r.turn(0)
	must.Equal(t, r.l.Pace.Unheard(), false)
	must.Equal(t, isUnheardAfter(time.Second), true)
	r.turn(2 * time.Second)
	must.Equal(t, r.l.Pace.Unheard(), false)
	r.l.RunningSince = func(now time.Duration) time.Duration { return now }
	must.Equal(t, isUnheardAfter(time.Minute), false)
}
