package machine

import (
	"context"
	"net"
	"net/netip"
	"slices"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/transport"
)

// socketRoom is how many datagrams may wait in a flow or a port.
const socketRoom = 1024

// Weather is what the network does to datagrams, on top of what it does to all packets.
// Even without any, each has a delay of its own, so neighbours change places.
type Weather struct {
	// These are the shares that are lost, that arrive twice, and that are held for up to HeldFor.
	Lost, Repeated, Held float64
	HeldFor              time.Duration
}

// Datagram is one that has been sent.
type Datagram struct {
	// Flow is nil for an answer to an address that no flow has any longer.
	Flow *Flow
	// Node is the process that has sent an answer, or that a request is on its way to. It is nil if none listens there.
	Node   *Process
	Answer bool
	// Source is the client's address, as the node sees it.
	Source  netip.AddrPort
	Payload []byte
	// Drop may be set by OnDatagram, to lose it.
	Drop bool
}

// Sender is the process that has sent it.
func (d *Datagram) Sender() *Process {
	if d.Answer {
		return d.Node
	}
	return d.Flow.From
}

// Flow is a simulated transport.Flow.
type Flow struct {
	From *Process
	// To is the address that it has dialed.
	To string

	source   netip.AddrPort
	listener *listener // If several hold the address, a flow keeps to one.
	arrived  [][]byte
	failure  error // The next Receive reports this.
	closed   bool
	reader   *task
}

// DialFlow is for transport.DialFlow.
func (p *Process) DialFlow(ctx context.Context, address string) (transport.Flow, error) {
	if p.Machine.NoUDP {
		return nil, transport.ErrNoDatagrams
	}
	if p.Machine.DialTime > 0 {
		p.world.wait(ctx, p.Machine.DialTime)
	}
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	f := &Flow{From: p, To: address, closed: p.dead}
	f.Remap()
	p.flows = append(p.flows, f)
	return f, nil
}

// Flows returns those that the process has open.
func (p *Process) Flows() []*Flow { return slices.Clone(p.flows) }

// Remap gives the flow a new port, as a NAT does that has forgotten it. Answers to the old one are lost.
func (f *Flow) Remap() {
	w := f.From.world
	delete(w.mappings, f.source)
	w.flows++
	n := f.From.Machine.number
	f.source = netip.AddrPortFrom(netip.AddrFrom4([4]byte{10 + byte(w.flows>>16), byte(n >> 16), byte(n >> 8), byte(n)}), uint16(w.flows))
	w.mappings[f.source] = f
}

// Largest implements transport.Flow.
func (*Flow) Largest() int { return transport.MaxDatagram }

// Send implements transport.Flow.
func (f *Flow) Send(p []byte) error {
	if f.closed {
		return net.ErrClosed
	}
	if len(p) > transport.MaxDatagram {
		return transport.ErrTooLarge
	}
	w := f.From.world
	d := &Datagram{Flow: f, Source: f.source, Payload: slices.Clone(p)}
	l := f.destination()
	if l != nil {
		d.Node = l.process
	}
	if !w.leaves(d) {
		return nil
	}
	if l == nil {
		w.After(w.around(2*w.Latency), f.refuse)
		return nil
	}
	w.carry(d, f.From.Machine, l.process.Machine, func() { l.receive(d) })
	return nil
}

// destination is nil if nobody listens at the flow's address.
func (f *Flow) destination() *listener {
	w := f.From.world
	if f.listener == nil || !slices.Contains(w.listeners, f.listener) {
		f.listener = nil
		if holders := slices.DeleteFunc(slices.Clone(w.listeners), func(l *listener) bool { return l.address != f.To }); len(holders) > 0 {
			f.listener = holders[w.Rand.IntN(len(holders))]
		}
	}
	return f.listener
}

// refuse is ICMP's word that nobody listens. A machine that is off says nothing, and many networks drop ICMP, so half are lost.
func (f *Flow) refuse() {
	if w := f.From.world; !f.From.Machine.BlocksUDP && w.Chance(0.5) {
		f.failure = transport.ErrUnreachable
		w.wake(f.reader)
	}
}

// Receive implements transport.Flow.
func (f *Flow) Receive(p []byte) (int, error) {
	for !f.closed && f.failure == nil && len(f.arrived) == 0 {
		f.From.world.block(context.Background(), &f.reader, host.Forever)
	}
	if f.closed {
		return 0, net.ErrClosed
	}
	if err := f.failure; err != nil {
		f.failure = nil
		return 0, err
	}
	n := copy(p, f.arrived[0])
	f.arrived = f.arrived[1:]
	return n, nil
}

// Inject has a datagram arrive now, as if the node had sent it.
func (f *Flow) Inject(payload []byte) {
	if !f.closed && len(f.arrived) < socketRoom {
		f.arrived = append(f.arrived, payload)
		f.From.world.wake(f.reader)
	}
}

// Close implements transport.Flow.
func (f *Flow) Close() error {
	p := f.From
	f.closed = true
	delete(p.world.mappings, f.source)
	p.flows = slices.DeleteFunc(p.flows, func(other *Flow) bool { return other == f })
	p.world.wake(f.reader)
	return nil
}

// leaves shows a datagram to the world's watcher, and reports whether it goes on.
func (w *World) leaves(d *Datagram) bool {
	w.noteBytes(d.Payload)
	if w.OnDatagram != nil {
		w.OnDatagram(d)
	}
	return !d.Drop
}

// carry calls arrive for each copy of a datagram that gets through.
func (w *World) carry(d *Datagram, from, to *Machine, arrive func()) {
	for more := true; more; more = w.Chance(w.Weather.Repeated) {
		if w.Chance(max(from.Loss, to.Loss)) || w.Chance(w.Weather.Lost) || w.dropsDatagram(d, from, to) {
			continue
		}
		queued, lost := between(from, to).pass(1, w.now)
		if lost {
			continue
		}
		delay := queued + w.around(w.Latency) + from.Delay + w.roundTrip(from, to)/2
		if w.Chance(w.Weather.Held) {
			delay += w.Between(time.Millisecond, w.Weather.HeldFor)
		}
		w.After(delay, func() {
			if !w.isCut(from, to) {
				arrive()
			}
		})
	}
}

// dropsDatagram applies cuts, firewalls and black holes. A firewall that blocks only new connections blocks all datagrams.
func (w *World) dropsDatagram(d *Datagram, from, to *Machine) bool {
	const headers = 28
	size := len(d.Payload)
	stops := func(m *Machine) bool { return m.BlocksUDP || m.LargestDatagram != 0 && size > m.LargestDatagram }
	return w.isCut(from, to) || stops(from) || stops(to) || slices.ContainsFunc(w.filters, func(f *filter) bool {
		return f.from == from && f.to == to && (f.dials && !d.Answer || size+headers > f.largerThan)
	})
}

// OpenPorts implements transport.Listener.
func (l *listener) OpenPorts(n int) (ports []transport.Port, err error) {
	if l.process.Machine.NoUDP {
		return nil, transport.ErrNoDatagrams
	}
	for range n {
		p := &port{listener: l}
		l.ports, ports = append(l.ports, p), append(ports, p)
	}
	return ports, nil
}

// receive takes a request that has arrived.
func (l *listener) receive(d *Datagram) {
	w := l.process.world
	if len(l.ports) == 0 || l.process.dead {
		if d.Flow != nil {
			w.After(w.around(w.Latency), d.Flow.refuse)
		}
		return
	}
	p := l.ports[int(d.Source.Port())%len(l.ports)]
	if len(p.arrived) == socketRoom {
		p.dropped++
		return
	}
	if w.OnArrival != nil {
		w.OnArrival(d)
	}
	p.arrived = append(p.arrived, arrival{d, w.now})
	w.wake(p.waiter)
}

// Inject has a datagram arrive now at the process's listener, from any source. That is what a recorder on the path can do.
func (p *Process) Inject(payload []byte, source netip.AddrPort) {
	for _, l := range p.world.listeners {
		if l.process == p {
			l.receive(&Datagram{Node: p, Source: source, Payload: payload})
		}
	}
}

type port struct {
	listener *listener
	arrived  []arrival
	queued   []*Datagram
	dropped  uint64
	closed   bool
	waiter   *task
}

type arrival struct {
	*Datagram
	at time.Duration
}

// wait is how long it is until the loop may have the first datagram, or host.Forever.
// While the node is behind, each waits as if a crowd were ahead of it.
func (p *port) wait() time.Duration {
	if len(p.arrived) == 0 {
		return host.Forever
	}
	node := p.listener.process
	return max(0, p.arrived[0].at+node.Machine.Behind-node.world.now)
}

func (p *port) Receive() (received []transport.Datagram) {
	for len(received) < transport.PortBatch && p.wait() == 0 {
		first := p.arrived[0]
		p.arrived = p.arrived[1:]
		received = append(received, transport.Datagram{
			Payload: slices.Clone(first.Payload), From: transport.Source{Remote: first.Source}, Waited: p.listener.process.world.now - first.at,
		})
	}
	p.work(len(received), p.listener.process.Machine.ReceiveTime)
	return received
}

// work keeps the calling task busy with some datagrams.
func (p *port) work(datagrams int, each time.Duration) {
	if took := time.Duration(datagrams) * each; took > 0 {
		p.listener.process.world.wait(context.Background(), took)
	}
}

func (p *port) Await() bool {
	for !p.closed && p.wait() != 0 {
		p.listener.process.world.block(context.Background(), &p.waiter, p.wait())
	}
	return !p.closed
}

func (*port) Buffer() []byte { return make([]byte, 0, transport.MaxDatagram) }

func (p *port) Send(payload []byte, to transport.Source) {
	if len(payload) > transport.MaxDatagram {
		panic("a datagram is too long")
	}
	p.queued = append(p.queued, &Datagram{Node: p.listener.process, Answer: true, Source: to.Remote, Payload: slices.Clone(payload)})
	if len(p.queued) == transport.PortBatch {
		p.Flush()
	}
}

func (p *port) Flush() {
	node, queued := p.listener.process, p.queued
	p.queued = nil
	p.work(len(queued), node.Machine.AnswerTime)
	p.answer(queued...)
}

func (p *port) SendAside(payload []byte, to transport.Source) {
	if !p.closed {
		p.answer(&Datagram{Node: p.listener.process, Answer: true, Source: to.Remote, Payload: slices.Clone(payload)})
	}
}

func (p *port) answer(datagrams ...*Datagram) {
	node := p.listener.process
	for _, d := range datagrams {
		if node.dead { // A fault may strike between two of them.
			return
		}
		w := node.world
		d.Flow = w.mappings[d.Source]
		// A flow takes only what comes from the address that it has dialed.
		if w.leaves(d) && d.Flow != nil && d.Flow.To == p.listener.address {
			w.carry(d, node.Machine, d.Flow.From.Machine, func() {
				if d.Flow.source == d.Source {
					d.Flow.Inject(d.Payload)
				}
			})
		}
	}
}

func (p *port) Dropped() uint64 { return p.dropped }

func (p *port) Close() {
	l := p.listener
	p.closed = true
	l.ports = slices.DeleteFunc(l.ports, func(other *port) bool { return other == p })
	l.process.world.wake(p.waiter)
}
