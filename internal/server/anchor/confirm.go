package anchor

import (
	"slices"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// A confirmation shows that no other copy of this node has started, as an anchored record does, but writes nothing.
// It has the rules of a record: it goes only to boots that answered a sufficient round, and counts once a majority has
// accepted its incarnation.

const (
	// A confirmation's tag has these bits, and its number.
	confirmTag = claimTag | 1<<62
	// maxUnconfirmed bounds the callbacks that wait while no majority answers.
	maxUnconfirmed = 1024
	// A few confirmations need not be spaced, or a quiet node would wait a whole round trip for the next event.
	unspacedConfirmations = 3
)

// confirmations is a Set's state for this file. The Set's lock guards it.
type confirmations struct {
	asked, confirmed uint64   // These are the highest numbers that have been given out, and that a majority has accepted.
	callbacks        []func() // Invariant: these belong to the last len(callbacks) numbers, up to asked.
}

// linkConfirmations is a link's state for this file.
type linkConfirmations struct {
	confirmSent, confirmAccepted uint64
	confirmSentAt                time.Duration
	confirming                   int // This many answers are owed. Those that are asked for while there is no room share the next request.
}

// Confirm asks the anchors whether this node still has its incarnation, and returns a number by which Confirmed will tell.
// Done is called once they have said so, with the Set's lock held, unless that takes very long. The relays are messages that wait only for that.
func (s *Set) Confirm(done func(), relays ...*pb.Relay) uint64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.asked++
	s.queueRelays(&s.confirmationRelays, s.asked, relays)
	if s.callbacks = append(s.callbacks, done); len(s.callbacks) > maxUnconfirmed {
		s.callbacks = s.callbacks[1:]
	}
	for _, l := range s.links {
		s.sendConfirmation(l)
	}
	return s.asked
}

// Confirmed reports whether a majority of anchors has accepted this incarnation since Confirm gave out a number.
func (s *Set) Confirmed(number uint64) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return number <= s.confirmed
}

func (s *Set) sendConfirmation(l *link) {
	if l.conn != nil && l.listed() && max(l.confirmSent, s.confirmed) < s.asked && s.mayConfirm(l) {
		relays := s.confirmationRelays.after(l.confirmSent)
		l.confirmSent, l.confirmSentAt, l.confirming = s.asked, s.Runtime.Elapsed(), l.confirming+1
		s.send(l, confirmTag|s.asked, nil, relays...)
	}
}

// mayConfirm spaces a link's confirmations as a node's batches are spaced. One that comes too soon waits for the next event.
func (s *Set) mayConfirm(l *link) bool {
	spaced := s.Runtime.Elapsed()-l.confirmSentAt >= max(l.trip.shortest()/host.BatchesPerTrip, l.round)
	return l.confirming < unspacedConfirmations || l.confirming < maxUnderWay && spaced
}

// countConfirmation takes an anchor's acceptance, which holds for every earlier number too.
func (s *Set) countConfirmation(l *link, reply *pb.AnchorReply) {
	l.confirmAccepted, l.confirming = reply.Tag&^confirmTag, l.confirming-1
	s.confirm()
}

// confirm calls back for the numbers that a majority has accepted.
func (s *Set) confirm() {
	s.confirmed = max(s.confirmed, s.reached(func(l *link) uint64 { return l.confirmAccepted }))
	s.confirmationRelays.dropUpTo(s.confirmed)
	due := max(len(s.callbacks)-int(s.asked-s.confirmed), 0)
	for _, done := range s.callbacks[:due] {
		done()
	}
	s.callbacks = slices.Delete(s.callbacks, 0, due)
}

// writesOwed leaves out the confirmations and trials, which must never hold up a record.
func (l *link) writesOwed() int { return l.owed - l.confirming - l.trialsOwed() }
