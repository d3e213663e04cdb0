package session

import (
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
)

// A watch is held by a lease until its node asks it to connect. So it misses nothing, and no handshake for it is ever urgent.
// A node asks only as many as its processors, its network and its files have room for. See journal/watches-by-lease.md.

const (
	// A node gives those handshakes one part in so many of its spare ones, beyond the first mostAtOnce.
	welcomeShare = 8
	// At most mostAtOnce are on their way, so they come as much more slowly as the network's queues make each take.
	// One that has not come within this time may have gone to another node.
	welcomeLasts = 3 * time.Second
)

// welcomes is a token bucket, and a window of the clients that have been asked to connect. The zero value is ready.
type welcomes struct {
	mu       sync.Mutex
	fullAt   time.Duration // The bucket will be full again by then.
	expected []welcome     // The oldest is first.
}

type welcome struct {
	name  string
	lease uint64
	until time.Duration
}

// Welcome reports whether the holder of a lease should connect now. A node that lacks the room looks for dead connections.
func (s *Set) Welcome(name string, lease uint64) bool {
	now := s.Runtime.Elapsed()
	room := s.listener.Room().Left - 2*(s.listener.ClientSlots()/reservedSlots)
	if room <= 0 {
		s.appointments.askForTest(now)
	}
	key := quotaKey{role: pki.Client, name: name}
	if s.quotas.count(key) >= connectionLimit(key, s.listener.ClientSlots()) { // It would only close another of its name.
		return false
	}
	return s.welcomes.add(welcome{name, lease, now + welcomeLasts}, now, s.listener.SpareHandshakes(), room)
}

// PrefersLease reports whether a watch should give up its connection, since the rest of the room is for clients that cannot do without.
func (s *Set) PrefersLease(watch *pb.Watch) bool {
	return watch.GetTakesLease() && s.listener.Room().Left < s.listener.ClientSlots()/reservedSlots
}

func (w *welcomes) add(next welcome, now time.Duration, perSecond, room int) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	for len(w.expected) > 0 && w.expected[0].until <= now {
		w.expected = w.expected[1:]
	}
	if slices.ContainsFunc(w.expected, func(other welcome) bool { return other.lease == next.lease }) {
		return true
	}
	interval := welcomeShare * time.Second / time.Duration(perSecond)
	fullAt := max(w.fullAt, now) + interval
	if len(w.expected) >= min(room, mostAtOnce) || fullAt-now > interval*time.Duration(min(perSecond, mostAtOnce)) {
		return false
	}
	next.name = strings.Clone(next.name)
	w.fullAt = fullAt
	w.expected = append(w.expected, next)
	return true
}

// arrive counts a client that has connected.
func (w *welcomes) arrive(name string) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if at := slices.IndexFunc(w.expected, func(other welcome) bool { return other.name == name }); at >= 0 {
		w.expected = slices.Delete(w.expected, at, at+1)
	}
}
