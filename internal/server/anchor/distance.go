package anchor

import (
	"cmp"
	"slices"
	"sync/atomic"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// A zone's distance is how much longer a round trip takes to the quickest of its anchors than to the quickest in the node's own zone.
// Load, or a fault of the node's own network, delays both alike, and so is no distance. Machines without zones have none.
// Distances and round trips decide only when and where requests are sent, and what counts as slow. No safety rule depends on them.

const (
	// A shorter distance counts as none.
	leastDistance = 2 * time.Millisecond
	// A link's round trip is the shortest of the current period and the one before.
	tripPeriod = 5 * time.Second
)

// distances is a Set's state for this file. The Set's lock guards all but the atomics.
type distances struct {
	zone       string // This is the node's own.
	toMajority atomic.Int64
	// tripToMajority is the round trip to the farthest anchor of the nearest majority, whatever their zones.
	tripToMajority atomic.Int64
}

// roundTrip times one request at a time, without the part that the anchor spends on it.
type roundTrip struct {
	answersLeft   int // The timed request is answered after this many, itself included. It is 0 if none is timed.
	sentAt        time.Duration
	periodBegan   time.Duration
	least, before time.Duration // These are of the two periods. They are 0 before the first answer.
}

func (t *roundTrip) sent(owed int, now time.Duration) {
	if t.answersLeft == 0 {
		t.answersLeft, t.sentAt = owed, now
	}
}

// answered reports whether the round trip has changed.
func (t *roundTrip) answered(reply *pb.AnchorReply, now time.Duration) (changed bool) {
	if t.answersLeft == 0 {
		return false
	}
	if t.answersLeft--; t.answersLeft > 0 {
		return false
	}
	was, took := t.shortest(), max(now-t.sentAt-time.Duration(reply.HeldUs)*time.Microsecond, 1)
	if t.least == 0 || now-t.periodBegan > tripPeriod {
		t.periodBegan, t.least, t.before = now, took, cmp.Or(t.least, took)
	}
	t.least = min(t.least, took)
	return t.shortest() != was
}

func (t *roundTrip) shortest() time.Duration { return min(t.least, t.before) }

// Locate takes the zones of the node and of the anchors.
func (s *Set) Locate(zone string, anchors []*pb.AnchorInfo) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.zone = zone
	for _, l := range s.links {
		if i := slices.IndexFunc(anchors, func(a *pb.AnchorInfo) bool { return a.Name == l.Name }); i >= 0 {
			l.zone = anchors[i].Zone
		}
	}
	s.measureDistances()
}

// Distance is that of the nearest majority of the anchors. It is 0 unless that majority spans distant zones.
func (s *Set) Distance() time.Duration { return time.Duration(s.toMajority.Load()) }

// RoundTrip is the network's part in the time that a majority of the anchors takes to answer.
func (s *Set) RoundTrip() time.Duration { return time.Duration(s.tripToMajority.Load()) }

// DistanceTo is that of a zone. It is 0 if the set has no anchor there.
func (s *Set) DistanceTo(zone string) time.Duration {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.distanceTo(zone)
}

func (s *Set) distanceTo(zone string) time.Duration {
	if !pb.Apart(zone, s.zone) {
		return 0
	}
	if d := s.tripTo(zone) - s.tripTo(s.zone); d >= leastDistance {
		return d
	}
	return 0
}

// tripTo is the shortest round trip to an anchor in a zone, or 0 if none has answered.
func (s *Set) tripTo(zone string) (shortest time.Duration) {
	for _, l := range s.links {
		if trip := l.trip.shortest(); l.zone == zone && trip > 0 {
			shortest = min(cmp.Or(shortest, trip), trip)
		}
	}
	return shortest
}

// measureDistances runs whenever a zone or a round trip has changed.
func (s *Set) measureDistances() {
	var answering, trips []time.Duration
	for _, l := range s.links {
		if l.distance = s.distanceTo(l.zone); l.trip.shortest() > 0 {
			answering, trips = append(answering, l.distance), append(trips, l.trip.shortest())
		}
	}
	if len(answering) >= s.majority() {
		slices.Sort(answering)
		slices.Sort(trips)
		s.tripToMajority.Store(int64(trips[s.majority()-1]))
		s.toMajority.Store(int64(answering[s.majority()-1]))
	}
}
