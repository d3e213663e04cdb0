package anchor

import (
	"slices"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// A follower's answer would go to its leader only after a round trip to its anchors. So where that is long, the follower also
// attaches the answer to its request, as a relay. Each anchor that accepts the request passes the relay on, and the leader counts.
//
//   - A follower attaches a relay only to requests whose acceptance by a majority would let it send the answer itself.
//   - An anchor passes it on only where it would reply OK, so after its sync, and with its life as in any reply.
//   - The leader takes it once a majority has passed on that relay of that process. It counts lives as for its own requests (listener.go).
//
// The follower still sends the answer once it has counted for itself, so a relay may be dropped at any point.
// See journal/one-round-trip.md.

// maxQueuedRelays bounds those that a follower keeps while no majority answers.
const maxQueuedRelays = 1024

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

// addListener takes a request for relays. A repeated one is a ping.
func (s *server) addListener(c *caller) *pb.AnchorReply {
	if c.socket != nil && !slices.Contains(s.listeners, c) {
		s.listeners = append(s.listeners, c)
	}
	return new(pb.AnchorReply)
}

// passOn is an anchor's part. It leaves the relays of a request with their nodes' connections, for the end of the turn.
func (s *server) passOn(r request) {
	if len(r.Relays) == 0 || r.reply.Status != pb.AnchorReply_OK {
		return
	}
	for _, c := range s.listeners {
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
