package anchor

import (
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/host"
)

// An anchor's work follows its nodes' batches, and not their requests. It never waits to gather them, which would save none
// of their packets. It tells its nodes what round it can afford, and they gather (host.Pace).

// callerPrice is what each node adds to the round of an anchor whose core is half busy.
const callerPrice = 250 * time.Microsecond

// ownRound is an anchor's state for this file.
type ownRound struct {
	round      time.Duration
	roundSetAt time.Duration
}

// reviewRound works out the round that the anchor asks of its nodes, if that is due.
func (s *server) reviewRound(now time.Duration) {
	if s.IdleCores != nil && now-s.roundSetAt >= host.PaceWindow {
		nodes := -len(s.listeners)
		for _, c := range s.callers {
			if c != nil {
				nodes++
			}
		}
		s.round, s.roundSetAt = host.RoundFor(time.Duration(nodes)*callerPrice, s.IdleCores()), now
	}
}

// AskedRound is the longest that any of the quickest majority of the anchors asks for.
func (s *Set) AskedRound() (round time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, l := range s.ranked[:s.majority()] {
		round = max(round, l.round)
	}
	return round
}
