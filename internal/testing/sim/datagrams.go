package sim

import (
	"net/netip"
	"slices"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/datagram"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/shared/transport"
	"github.com/ledgerlock/ledgerlock/internal/testing/sim/machine"
)

// These faults strike datagrams alone. Cuts, filters and slow or lossy links strike them too, and tickets go with their disks.

// recorder is somebody on the path, who keeps every datagram of the storm.
type recorder struct {
	taped     []*machine.Datagram
	holds     map[*machine.Machine]*[]*machine.Datagram // What these machines send is kept back.
	strangers uint16                                    // So many addresses have been made up.
}

// drawPaths gives each appliance a network: most pass datagrams, some drop them, and some have a proxy.
func (s *sim) drawPaths() {
	s.holds = map[*machine.Machine]*[]*machine.Datagram{}
	for _, p := range s.programs(pki.Client) {
		if s.Chance(s.withoutUDP) {
			*pick(s, &p.machine.NoUDP, &p.machine.BlocksUDP) = true
		}
	}
}

// meddle sees each datagram after the watchers, and after the faults that were aimed at it.
func (s *sim) meddle(d *machine.Datagram) {
	if s.calm {
		return
	}
	s.taped = append(s.taped, d)
	if held := s.holds[d.Sender().Machine]; held != nil {
		*held, d.Drop = append(*held, d), true
	}
}

// holdDatagrams keeps what a program sends back for long enough to cross a fence, a rotation or a restore.
func (s *sim) holdDatagrams(p *program, _ scene) bool {
	return s.holdDatagramsFor(p, s.elections(0.3, 30))
}

func (s *sim) holdDatagramsFor(p *program, d time.Duration) bool {
	if s.holds[p.machine] != nil {
		return false
	}
	held := new([]*machine.Datagram)
	s.holds[p.machine] = held
	s.until(d, func() {
		delete(s.holds, p.machine)
		for _, i := range s.Rand.Perm(len(*held)) {
			s.deliverAgain((*held)[i])
		}
	})
	return true
}

// deliverAgain has a datagram arrive where it was going, at whichever process is there now.
func (s *sim) deliverAgain(d *machine.Datagram) {
	switch node := s.running[d.Node]; {
	case d.Answer && d.Flow != nil:
		d.Flow.Inject(d.Payload)
	case !d.Answer && node != nil:
		node.process.Inject(d.Payload, d.Source)
	}
}

// spoilWeather loses, repeats and reorders datagrams everywhere.
func (s *sim) spoilWeather(*program, scene) bool {
	share := func() float64 { return pick(s, 0, 0.05, 0.3) }
	s.Weather = machine.Weather{Lost: share(), Repeated: share(), Held: share(), HeldFor: s.elections(0.1, 20)}
	s.until(s.elections(2, 40), func() { s.Weather = machine.Weather{} })
	return true
}

// blockUDP is a new firewall rule, for all datagrams or the large ones. An appliance's may stay for good.
func (s *sim) blockUDP(p *program, _ scene) bool {
	m := p.machine
	if m.BlocksUDP || m.LargestDatagram != 0 {
		return false
	}
	if m.BlocksUDP = s.Chance(0.5); !m.BlocksUDP {
		m.LargestDatagram = pick(s, 300, 548, 1000, datagram.MaxSize-1)
	}
	if p.Role != pki.Client || s.Chance(0.7) {
		s.until(s.elections(2, 30), func() { m.BlocksUDP, m.LargestDatagram = false, 0 })
	}
	return true
}

// remap gives a program's flows new ports, as a NAT does that has restarted.
func (s *sim) remap(p *program, _ scene) bool {
	if !p.alive() {
		return false
	}
	for _, f := range p.process.Flows() {
		f.Remap()
	}
	return len(p.process.Flows()) > 0
}

// replayDatagrams sends a stretch of the tape again, now or later, with or without flipped bits.
// Requests go to their own node or to any, from their own address or a new one. Answers go to any flow of their machine.
func (s *sim) replayDatagrams(*program, scene) bool {
	if len(s.taped) == 0 {
		return false
	}
	first := slices.Index(s.taped, pick(s, recent(s, s.taped), pick(s, s.taped...)))
	stretch := s.taped[first:min(first+pick(s, 2, 8, 64), len(s.taped))]
	spoiled, elsewhere, stranger := pick(s, 0, 0, 0.5), pick(s, nil, pick(s, s.programs(pki.Node)...)), pick(s, netip.AddrPort{}, s.newAddress())
	s.After(pick(s, 0, s.elections(0.01, 60)), func() {
		for _, taped := range stretch {
			d := *taped
			if s.Chance(spoiled) {
				d.Payload = s.spoil(slices.Clone(d.Payload))
			}
			if stranger.IsValid() {
				d.Source = stranger
			}
			if !d.Answer && elsewhere != nil && elsewhere.alive() {
				d.Node = elsewhere.process
			}
			if d.Answer && d.Flow != nil {
				if client := s.running[d.Flow.From]; client != nil && len(client.process.Flows()) > 0 {
					d.Flow = pick(s, client.process.Flows()...)
				}
			}
			s.deliverAgain(&d)
		}
	})
	return true
}

func (s *sim) newAddress() netip.AddrPort {
	s.strangers++
	return netip.AddrPortFrom(netip.AddrFrom4([4]byte{192, 0, 2, 1}), s.strangers)
}

// resendAsDatagrams asks for a ticket on a new connection, and sends requests with it, each as a new call.
func (s *sim) resendAsDatagrams(p *machine.Process, stream transport.Stream, frames []recording) {
	conn, reply := transport.NewConn(p, stream, &pb.Hello{Purpose: pb.Hello_REQUESTS}), new(pb.Reply)
	conn.Send(&pb.Request{Tag: 1, Call: &pb.Request_Ticket{Ticket: new(pb.TicketCall)}})
	_, err := conn.ReceiveHello()
	for err == nil && reply.Tag != 1 {
		reply.Reset()
		err = conn.Receive(reply, transport.MaxFrame)
	}
	if err != nil || reply.Ticket == nil {
		return
	}
	keys, err := datagram.ExportKeys(transport.ExporterOf(stream), reply.Ticket.Context)
	s.must(err)
	client, err := datagram.NewClient(reply.Ticket.Sealed, keys)
	s.must(err)
	flow, err := p.DialFlow(p.Context(), frames[0].to.Name)
	s.must(err)
	for _, r := range frames {
		header := datagram.Header{Tag: host.Random() | 1, Date: time.UnixMilli(reply.Ticket.TimeMs)}
		sealed, _ := client.Seal(nil, header, r.frame, pick(s, 0, 400, datagram.MaxSize)) // It is empty if the frame is too large.
		for part := range datagram.Split(sealed) {
			s.must(flow.Send(part))
		}
	}
	s.counts["old requests sent with a new ticket"]++
}
