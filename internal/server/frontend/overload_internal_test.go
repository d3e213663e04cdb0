package frontend

import (
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/shared/transport"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

func TestANodeIsOverloadedWhileALoopStaysBehind(t *testing.T) {
	s := &Server{Config: Config{Pace: host.NewPace(host.Real, host.PaceConfig{})}}
	l, other := &loop{Server: s}, &loop{Server: s}
	poll := func(l *loop, after time.Duration, full bool) (overloaded bool) {
		l.now += after
		l.notePoll(full)
		return s.Pace.Overloaded()
	}
	must.Equal(t, poll(l, time.Hour, true), false) // One burst is no overload, however long the loop has slept.
	must.Equal(t, poll(l, time.Second, true), true)
	must.Equal(t, poll(other, time.Second, false), true)
	must.Equal(t, poll(l, time.Second, true), true)
	must.Equal(t, poll(l, 0, false), false)
}

// waitingSockets is a poller on which every connection has bytes.
type waitingSockets struct {
	transport.Poller
	conns int
}

func (p waitingSockets) Unread(events []transport.Event) []transport.Event {
	for token := range uint32(p.conns) {
		events = append(events, transport.Event{Token: token})
	}
	return events
}

// countingSocket counts its writes, and its reads, which bring nothing.
type countingSocket struct {
	transport.Socket
	reads, writes int
}

func (s *countingSocket) Read([]byte) (int, error) {
	s.reads++
	return 0, nil
}

func (s *countingSocket) Write(p []byte) (int, error) {
	s.writes += min(len(p), 1)
	return 0, nil
}

func (*countingSocket) WithinRecord() bool { return false }

// crowded returns a loop whose clients all wait to be read, and the socket that they share.
func crowded(clients int) (*loop, *countingSocket) {
	l, socket := serving(time.Millisecond, 1), new(countingSocket)
	l.Server = &Server{Config: Config{Pace: host.NewPace(host.Real, host.PaceConfig{})}, budget: budget{Limits: DefaultLimits}}
	l.poller, l.events = waitingSockets{conns: clients}, make([]transport.Event, 0, maxEvents)
	for range clients {
		l.conns = append(l.conns, &Conn{socket: socket, caller: caller{loop: l, payer: payer{budget: &l.budget, account: l.budget.open(pki.Identity{Role: pki.Client})}}})
	}
	return l, socket
}

// fullTurn begins a turn with a full poll, some time after the last.
func (l *loop) fullTurn(after time.Duration) {
	l.now += after
	l.notePoll(true)
	l.sendNotices()
}

func TestNoticesToACrowdAreSpreadOverTurns(t *testing.T) {
	const clients = 3*maxNotices + 1
	l, socket := crowded(clients)
	for turn := range 6 {
		l.fullTurn(2 * surveyEvery)
		must.Equal(t, socket.writes, min(turn*maxNotices, clients))
	}
}

func TestOneSlowTurnDoesNotMakeARotationLookEndless(t *testing.T) {
	const turns, turn = 20, 50 * time.Millisecond
	l, _ := crowded(turns * maxEvents)
	for range turns {
		l.fullTurn(turn)
	}
	must.Equal(t, l.rotation, turns*turn)
	l.now += turns * turn
	for range turns {
		if l.fullTurn(turn); l.rotation > 3*turns*turn {
			t.Fatalf("a rotation of %v is taken for one of %v", 2*turns*turn, l.rotation)
		}
	}
}

func TestPushesThatComeFasterThanTheirShareOfATurnDoNotPileUp(t *testing.T) {
	l, socket := &loop{Server: &Server{budget: budget{Limits: DefaultLimits}}, messages: host.NewMailbox[message](host.Real)}, new(countingSocket)
	c := &Conn{adopted: true, socket: socket, caller: caller{loop: l, payer: payer{budget: &l.budget, account: l.budget.open(pki.Identity{Role: pki.Client})}}}
	pushed, notice := 0, &pb.Reply{KeyGeneration: 1}
	for range 20 {
		for range maxPendingPushes / 8 {
			c.Push(notice, nil)
			pushed++
		}
		l.deliver()
		must.Equal(t, pushed-socket.writes <= maxPendingPushes, true)
	}
	for len(l.pending) > 0 {
		l.deliver()
	}
	must.Equal(t, socket.writes, pushed)
}
