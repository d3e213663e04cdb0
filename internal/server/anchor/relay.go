package anchor

import (
	"slices"

	"github.com/ledgerlock/ledgerlock/internal/server/anchor/quorum"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// Between sites, a follower's answer would go to its leader only after a round trip to its anchors. So the follower also
// attaches the answer to its request, as a relay. Each anchor that accepts the request passes the relay on, and the leader counts.
//
//   - A follower attaches a relay only to requests whose acceptance by a majority would let it send the answer itself.
//   - An anchor passes it on only where it would reply OK, so after its sync, and with its life as in any reply.
//   - The leader takes it once a majority has passed on that relay of that process. It counts lives as for its own requests.
//
// The follower still sends the answer once it has counted for itself, so a relay may be dropped at any point.
// See journal/one-round-trip.md.

const (
	// maxQueuedRelays bounds those that a follower keeps while no majority answers.
	maxQueuedRelays = 1024
	// A leader remembers at least this many relays. That covers the time from a relay's first anchor to its last.
	rememberedRelays = 4096
)

// relayQueue holds a follower's relays for records, or those for confirmations, until a majority has answered. The oldest is first.
type relayQueue []queuedRelay

type queuedRelay struct {
	*pb.Relay
	number uint64 // It may go with the record or the confirmation of this number, or with a later one.
}

// relays is a Set's state for this file. The Set's lock guards it.
type relays struct {
	recordRelays, confirmationRelays relayQueue
	lastRelay                        uint64 // This is the latest serial.
	// These are the relays that the node has heard of. When the first map is full, it replaces the second.
	arrivals, olderArrivals map[relayID]*arrival
}

// relayID names a relay. Copies of a node give out the same serials, so it names the process too.
type relayID struct {
	from                       string
	incarnation, nonce, serial uint64
}

// arrival is what a leader has heard of one relay.
type arrival struct {
	on    [quorum.MaxAnchors]uint64 // For each link, this is the number of the connection that has brought it, or 0.
	taken bool
}

func (s *Set) queueRelays(q *relayQueue, number uint64, relays []*pb.Relay) {
	for _, r := range relays {
		s.lastRelay++
		r.Serial, *q = s.lastRelay, append(*q, queuedRelay{r, number})
	}
	*q = slices.Delete(*q, 0, max(len(*q)-maxQueuedRelays, 0))
}

// after returns the relays that an anchor has not been sent, if its last request had a number.
func (q *relayQueue) after(number uint64) (relays []*pb.Relay) {
	for _, r := range (*q)[q.countUpTo(number):] {
		relays = append(relays, r.Relay)
	}
	return relays
}

// dropUpTo forgets the relays whose answers the node now sends itself.
func (q *relayQueue) dropUpTo(number uint64) { *q = slices.Delete(*q, 0, q.countUpTo(number)) }

func (q *relayQueue) countUpTo(number uint64) (n int) {
	for n < len(*q) && (*q)[n].number <= number {
		n++
	}
	return n
}

// passOn is an anchor's part. It leaves the relays of a request with their nodes' connections, for the end of the turn.
func (s *server) passOn(r request) {
	if len(r.Relays) == 0 || r.reply.Status != pb.AnchorReply_OK || !s.mode.level2 {
		return
	}
	for _, c := range s.callers {
		if c == nil || !c.hasClaimed {
			continue
		}
		var own []*pb.Relay
		for _, relay := range r.Relays {
			if relay.To == c.name {
				own = append(own, relay)
			}
		}
		if own != nil {
			c.relayed = append(c.relayed, &pb.Relayed{From: r.from.name, Incarnation: r.Incarnation, Nonce: r.Nonce, Relays: own})
		}
	}
}

// countRelays is a leader's part. It takes what one anchor has passed on.
func (s *Set) countRelays(l *link, passed []*pb.Relayed) {
	at := slices.Index(s.links, l)
	for _, p := range passed {
		for _, relay := range p.Relays {
			a := s.arrivalOf(relayID{p.From, p.Incarnation, p.Nonce, relay.Serial})
			if a.on[at] = l.connection; !a.taken && s.vouchers(a) >= s.majority() {
				a.taken = true
				s.Relayed(p.From, relay)
			}
		}
	}
}

// vouchers counts the anchors whose word of a relay still holds. As with a node's own requests, that ends with their connections.
func (s *Set) vouchers(a *arrival) (n int) {
	for i, l := range s.links {
		if l.current && a.on[i] == l.connection {
			n++
		}
	}
	return n
}

func (s *Set) arrivalOf(id relayID) *arrival {
	for _, known := range []map[relayID]*arrival{s.arrivals, s.olderArrivals} {
		if a := known[id]; a != nil {
			return a
		}
	}
	if s.arrivals == nil || len(s.arrivals) == rememberedRelays {
		s.arrivals, s.olderArrivals = map[relayID]*arrival{}, s.arrivals
	}
	a := new(arrival)
	s.arrivals[id] = a
	return a
}
