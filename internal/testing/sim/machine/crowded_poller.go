package machine

import (
	"context"
	"slices"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/shared/transport"
)

// crowdedTurn is how long a turn of an event loop takes while its node is behind.
const crowdedTurn = 10 * time.Millisecond

// crowdedPoller overloads a node's real event loop, although work takes no time in the simulator. While the node is behind,
// each poll is slow and full, and each event waits for a rotation. Needless events of the first connection stand in for the crowd,
// or those of the port while there is none. A port makes its own datagrams wait, so its events don't.
type crowdedPoller struct {
	transport.Poller
	machine *Machine
	sleep   host.Signal
	waiting []waitingEvent // The oldest is first.
	perTurn int            // A poll takes so many events. It is 0 until the loop has had one.
	port    transport.Event
	hasPort bool
	crowd   transport.Event // This is the needless one.
}

type waitingEvent struct {
	transport.Event
	since time.Duration
}

// NewPoller is a transport.NewPoller for a node that falls behind while its machine's Behind is set.
func (m *Machine) NewPoller(rt host.Runtime, wake host.Signal) (transport.Poller, error) {
	poller, err := transport.NewGoroutinePoller(rt, wake)
	return &crowdedPoller{Poller: poller, machine: m, sleep: rt.NewSignal()}, err
}

func (p *crowdedPoller) AddPort(port transport.Port, token uint32) error {
	p.port, p.hasPort = transport.Event{Token: token}, true
	p.crowd = p.port
	return p.Poller.AddPort(port, token)
}

func (p *crowdedPoller) Add(stream transport.Stream, token uint32) (transport.Socket, error) {
	p.crowd = transport.Event{}
	socket, err := p.Poller.Add(stream, token)
	if err == nil && stream.Peer().Role == pki.Client {
		socket = timedSocket{socket, p.machine}
	}
	return socket, err
}

// timedSocket keeps the loop busy with each read and write of a client's connection, as a port does with each datagram.
type timedSocket struct {
	transport.Socket
	machine *Machine
}

func (s timedSocket) Read(p []byte) (int, error) {
	n, err := s.Socket.Read(p)
	s.work(n, s.machine.ReceiveTime)
	return n, err
}

func (s timedSocket) Write(p []byte) (int, error) {
	s.work(len(p), s.machine.AnswerTime)
	return s.Socket.Write(p)
}

func (s timedSocket) work(bytes int, took time.Duration) {
	if bytes > 0 && took > 0 {
		s.machine.world.wait(context.Background(), took)
	}
}

func (p *crowdedPoller) Poll(events []transport.Event) []transport.Event {
	if p.machine.Behind == 0 && len(p.waiting) == 0 {
		return p.Poller.Poll(events)
	}
	p.sleep.Wait(context.Background(), crowdedTurn)
	now := p.machine.world.Now()
	for _, e := range p.Poller.Poll(events) {
		if p.perTurn = cap(events); !p.hasPort || e != p.port {
			p.waiting = append(p.waiting, waitingEvent{e, now})
		}
	}
	for len(events) < p.perTurn {
		next := p.crowd
		if len(p.waiting) > 0 && now-p.waiting[0].since >= p.machine.Behind {
			next, p.waiting = p.waiting[0].Event, p.waiting[1:]
		}
		events = append(events, next)
	}
	return events
}

func (p *crowdedPoller) Unread(events []transport.Event) []transport.Event {
	events = p.Poller.Unread(events)
	for _, e := range p.waiting {
		events = append(events, e.Event)
	}
	return slices.Concat(events, slices.Repeat([]transport.Event{p.crowd}, p.perTurn*int(p.machine.Behind/crowdedTurn)))
}
