package sim

import (
	"bytes"
	"encoding/binary"
	"net/netip"
	"slices"

	"golang.org/x/crypto/chacha20poly1305"

	"github.com/ledgerlock/ledgerlock/internal/shared/datagram"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/testing/sim/machine"
)

// datagramWatcher opens every datagram, with the keys that the nodes have exported, and passes calls on to the other watchers.
// It reads the format by itself, and checks that:
//   - No key is used twice with one nonce, whatever is restored or cloned.
//   - A node sends an address at most three times the authentic bytes that have come from there for that call.
//     A watch's nudges come out of what the calls that bore its lease have left. All else gets at most one refusal, which is shorter.
//   - A node's process serves each copy of a request once, so that a replay is charged to nobody.
//   - A ticket's holder learns nothing of an object that it has no right to, or once it has been revoked.
type datagramWatcher struct {
	exported    []*ticketSeen                     // These have not been matched with a ticket yet.
	tickets     map[datagram.TicketID]*ticketSeen // These have.
	ticketsFrom map[netip.AddrPort][]*ticketSeen  // These have arrived from each address.
	received    map[exchange]int                  // This is the authentic bytes that have arrived, times three, less the answers.
	// refusable has the sizes of the datagrams that have arrived, and that no refusal has answered.
	refusable map[exchange][]int
	leased    map[uint64]string // This has the name of the client that has asked for a lease of each watch, by the watch's tag.
	nudged    map[exchange]int  // This is the bytes of the nudges that have been sent.
}

// ticketSeen is a ticket, and all that was sent with it.
type ticketSeen struct {
	holder pki.Identity
	keys   datagram.Keys
	sealed map[nonceUse][]byte
	calls  map[uint64]*callSeen // These are keyed by tag.
}

type nonceUse struct {
	reply bool
	nonce [chacha20poly1305.NonceSize]byte
}

// callSeen is all copies of a request.
type callSeen struct {
	sender  *program    // This is nil unless it is an appliance.
	request *pb.Request // This is nil until a copy has been sent whole, and if that is malformed.
	up      datagram.Assembly
	at      map[*machine.Process]*callAtNode
}

type callAtNode struct {
	copies       []datagram.Copy // Some part of each has arrived.
	served       int
	afterRevoked bool // The first of them arrived once its holder's revocation was in force.
	down         datagram.Assembly
}

// exchange is what one node has had from one address: for a call, or with no tag, anything.
type exchange struct {
	node   *machine.Process
	source netip.AddrPort
	tag    uint64
}

func (s *sim) startDatagramWatcher() {
	s.tickets, s.received, s.refusable = map[datagram.TicketID]*ticketSeen{}, map[exchange]int{}, map[exchange][]int{}
	s.ticketsFrom, s.leased, s.nudged = map[netip.AddrPort][]*ticketSeen{}, map[uint64]string{}, map[exchange]int{}
	s.OnExport = func(holder pki.Identity, secret []byte) {
		t := &ticketSeen{holder: holder, sealed: map[nonceUse][]byte{}, calls: map[uint64]*callSeen{}}
		copy(t.keys.Down[:], secret[copy(t.keys.Up[:], secret):])
		s.exported = append(s.exported, t)
		s.counts["tickets given"]++
	}
	s.OnArrival = s.datagramArrived
	s.OnDatagram = func(d *machine.Datagram) {
		if d.Answer {
			s.answerSent(d)
		} else {
			s.requestSent(d)
		}
		s.strikeDue()
		s.meddle(d)
	}
}

// openSealed decrypts what follows a clear header of some size, into a part whose piece is all that follows the tag.
func openSealed(key [chacha20poly1305.KeySize]byte, payload []byte, header int) (p datagram.Part, ok bool) {
	const nonceSize, tagSize = chacha20poly1305.NonceSize, 8
	if len(payload) < header+nonceSize {
		return p, false
	}
	aead, _ := chacha20poly1305.New(key[:]) // It fails only for a key of another size.
	nonce := payload[header:][:nonceSize]
	plain, err := aead.Open(nil, nonce, payload[header+nonceSize:], payload[:header])
	if err != nil {
		return p, false
	}
	place := int(nonce[nonceSize-1])
	return datagram.Part{Copy: datagram.Copy(nonce), Index: place >> 4, Count: place&15 + 1, Tag: binary.BigEndian.Uint64(plain), Piece: plain[tagSize:]}, true
}

func leadingField(data []byte) []byte { return data[2:][:binary.BigEndian.Uint16(data)] }

// openRequest returns nil for a datagram that is not authentic.
func (s *sim) openRequest(payload []byte) (*ticketSeen, datagram.Part) {
	if _, ok := datagram.KeyOf(payload); !ok {
		return nil, datagram.Part{}
	}
	sealed := leadingField(payload[1:])
	id := datagram.TicketID(sealed)
	candidates := s.exported
	if t := s.tickets[id]; t != nil {
		candidates = []*ticketSeen{t}
	}
	for _, t := range slices.Backward(candidates) {
		if p, ok := openSealed(t.keys.Up, payload, 3+len(sealed)); ok {
			const dateSize, signerSize = 4, 4
			s.tickets[id], p.Piece = t, leadingField(p.Piece[dateSize+1+signerSize*int(p.Piece[dateSize]):])
			s.exported = slices.DeleteFunc(s.exported, func(other *ticketSeen) bool { return other == t })
			return t, p
		}
	}
	return nil, datagram.Part{}
}

func (s *sim) checkNonce(t *ticketSeen, p *datagram.Part, d *machine.Datagram) {
	use := nonceUse{reply: d.Answer}
	use.nonce[copy(use.nonce[:], p.Copy[:])] = byte(p.Index<<4 | (p.Count - 1))
	if other, used := t.sealed[use]; used && !bytes.Equal(other, d.Payload) {
		s.failf("a key of %s has sealed two datagrams with one nonce", t.holder)
	}
	t.sealed[use] = d.Payload
}

func (s *sim) requestSent(d *machine.Datagram) {
	t, part := s.openRequest(d.Payload)
	if t == nil {
		s.failf("%s has sent a datagram that no ticket's key opens", d.Flow.From.Machine.Name)
		return
	}
	s.checkNonce(t, &part, d)
	call := t.calls[part.Tag]
	if call == nil {
		call = &callSeen{sender: s.running[d.Flow.From], at: map[*machine.Process]*callAtNode{}}
		t.calls[part.Tag] = call
	}
	message, whole := call.up.Add(&part)
	request := new(pb.Request)
	if !whole || request.UnmarshalVT(message) != nil {
		return
	}
	first := call.request == nil
	call.request = request
	if watch := request.GetRead().GetStandsFor(); watch.GetLease() != 0 {
		s.leased[watch.Tag] = t.holder.Name
	}
	node := s.running[d.Node]
	if call.sender == nil || s.blind || request.GetPing() != nil {
		return
	}
	if first && node != nil && !s.calm {
		request.Tag = part.Tag // A stream needs that.
		frame, err := request.MarshalVT()
		s.must(err)
		s.recorded = append(s.recorded, recording{call.sender.member, node.member, pb.Hello_REQUESTS, frame})
	}
	s.request(scene{call.sender, node, nil}, request)
}

func (s *sim) datagramArrived(d *machine.Datagram) {
	anything := exchange{node: d.Node, source: d.Source}
	s.refusable[anything] = append(s.refusable[anything], len(d.Payload))
	t, part := s.openRequest(d.Payload)
	if t == nil {
		s.counts["datagrams that were not authentic"]++
		return
	}
	if !slices.Contains(s.ticketsFrom[d.Source], t) {
		s.ticketsFrom[d.Source] = append(s.ticketsFrom[d.Source], t)
	}
	s.received[exchange{d.Node, d.Source, part.Tag}] += datagram.Amplification * len(d.Payload)
	call := t.calls[part.Tag]
	at := call.at[d.Node]
	if at == nil {
		at = &callAtNode{afterRevoked: s.isRevoked(t.holder)}
		call.at[d.Node] = at
	}
	if !slices.Contains(at.copies, part.Copy) {
		at.copies = append(at.copies, part.Copy)
	} else if at.served > 0 {
		s.counts["datagrams that came again after their answer"]++
	}
}

// isRevoked reports whether an admin has been told that an identity's revocation is in force.
func (s *sim) isRevoked(who pki.Identity) bool {
	return slices.ContainsFunc(s.guests, func(g *guest) bool { return g.revoked && g.Name == who.Name && g.Enrolled == who.Enrolled })
}

// openAnswer returns nil unless a datagram answers a call that has reached its node, or has the tag of its client's leased watch.
func (s *sim) openAnswer(d *machine.Datagram) (*ticketSeen, datagram.Part) {
	for _, t := range s.ticketsFrom[d.Source] {
		p, ok := openSealed(t.keys.Down, d.Payload, 1)
		if ok && (t.calls[p.Tag] != nil && t.calls[p.Tag].at[d.Node] != nil || s.isNudge(t, p.Tag)) {
			p.Piece = leadingField(p.Piece)
			return t, p
		}
	}
	return nil, datagram.Part{}
}

func (s *sim) answerSent(d *machine.Datagram) {
	node := d.Node.Machine.Name
	t, part := s.openAnswer(d)
	if t == nil {
		s.checkRefusal(d)
		return
	}
	s.checkNonce(t, &part, d)
	if s.isNudge(t, part.Tag) {
		s.checkNudge(d, part.Piece)
		return
	}
	asked := exchange{d.Node, d.Source, part.Tag}
	if s.received[asked] -= len(d.Payload); s.received[asked] < 0 {
		s.failf("%s has sent %v %d bytes more than three times what came from there", node, d.Source, -s.received[asked])
	}
	call := t.calls[part.Tag]
	at := call.at[d.Node]
	message, whole := at.down.Add(&part)
	if !whole {
		return
	}
	reply := decode[pb.Reply](s, slices.Clone(message))
	if s.countAnswer(reply) {
		at.served++
	}
	if at.served > len(at.copies) {
		s.failf("%s has served %s %d times for %d copies of a request", node, t.holder, at.served, len(at.copies))
	}
	object, tells := call.request.GetObject(), len(reply.Proofs)+len(reply.Contents) > 0
	if tells && (at.afterRevoked || !t.holder.CanRead(object) && !t.holder.CanWrite(object)) {
		s.failf("%s has told %s of %q, which is revoked or has no right to that", node, t.holder, object)
	}
	if at.afterRevoked {
		s.counts["datagrams of revoked clients"]++
	}
	if call.sender != nil && !s.blind {
		s.reply(scene{s.running[d.Node], call.sender, nil}, reply)
	}
}

func (s *sim) isNudge(t *ticketSeen, tag uint64) bool {
	name, isLeased := s.leased[tag]
	return isLeased && name == t.holder.Name
}

// checkNudge checks a datagram that tells a client to read a watched object again.
func (s *sim) checkNudge(d *machine.Datagram, message []byte) {
	left := 0
	for _, t := range s.ticketsFrom[d.Source] {
		for tag, call := range t.calls {
			if call.request != nil && call.request.StandIn().GetLease() != 0 {
				left += s.received[exchange{d.Node, d.Source, tag}]
			}
		}
	}
	to := exchange{node: d.Node, source: d.Source}
	if s.nudged[to] += len(d.Payload); s.nudged[to] > left {
		s.failf("%s has sent %v %d bytes of nudges that no request has paid for", d.Node.Machine.Name, d.Source, s.nudged[to]-left)
	}
	if len(message) > 0 {
		s.failf("%s has sent %v a nudge that is not empty", d.Node.Machine.Name, d.Source)
	}
	s.counts["nudges sent"]++
}

// countAnswer reports whether a reply says that its request was served, and is not only about the datagram or the queue.
func (s *sim) countAnswer(reply *pb.Reply) (served bool) {
	switch {
	case reply.Credit.GetNumber() != 0:
		s.counts["datagrams answered: a credit"]++
	case reply.WrongDateMs != 0:
		s.counts["datagrams answered: wrong date"]++
	case reply.NeedsTicket:
		s.counts["datagrams answered: needs a ticket"]++
	case reply.NeedsSize != 0:
		s.counts["datagrams answered: needs more padding"]++
		return true
	case len(reply.Proofs) > 0:
		s.counts["proofs sent by datagram"]++
		return true
	default:
		s.counts["datagrams answered: "+reply.Status.String()]++
		return true
	}
	return false
}

// checkRefusal checks a datagram of a node that answers no authentic request.
func (s *sim) checkRefusal(d *machine.Datagram) {
	const refusalSize = 1 + len(datagram.TicketID{})
	anything := exchange{node: d.Node, source: d.Source}
	sizes := s.refusable[anything]
	i := slices.IndexFunc(sizes, func(size int) bool { return size > len(d.Payload) })
	if len(d.Payload) != refusalSize || i < 0 {
		s.failf("%s has sent %v %d bytes that answer no authentic request", d.Node.Machine.Name, d.Source, len(d.Payload))
		return
	}
	s.refusable[anything] = slices.Delete(sizes, i, i+1)
	s.counts["tickets refused"]++
}
