package archive

import (
	"cmp"
	"slices"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// A call that waits for news proves nothing: it may not have reached a leader, its answer may be held up, or that leader may have been replaced.
// So each round asks every quiet range's shard where its records end. That is a read which a quorum confirms, and nothing of it is stored.

// maxChecks bounds those under way. Each holds one of its node's slots for listings, which pages and clients need too.
const maxChecks = 8

// stalestFirst returns all the tracks, in the order in which a round checks them.
func (s *stint) stalestFirst() (tracks []*track) {
	for _, r := range s.state.Ranges {
		tracks = append(tracks, s.tracks[r.Position.First])
	}
	slices.SortStableFunc(tracks, func(a, b *track) int { return cmp.Compare(a.current, b.current) })
	return tracks
}

// checkQuiet starts checks of those tracks that are not being read, as far as there is room. It returns the rest.
func (s *stint) checkQuiet(tracks []*track) []*track {
	for ; len(tracks) > 0 && len(s.checks) < maxChecks; tracks = tracks[1:] {
		t := tracks[0]
		if _, underWay := s.checks[t]; underWay || t.reading || t.failed {
			continue
		}
		sent, call, limit := s.Runtime.Elapsed(), &pb.ReadRecords{From: s.rangeOf(t).Position, Skip: true}, s.limitFor(t)
		s.checks[t] = sent
		s.calls.Go(func() {
			r := result{track: t, sent: sent, check: true}
			if p, err := s.askRecords(s.ctx, call, limit); err == nil { // After a failure the lag grows, and the next round asks again.
				r.end = p.records.Next
			}
			s.results.Put(r)
		})
	}
	return tracks
}

// checksSince reports whether one that began at a time or later is under way.
func (s *stint) checksSince(since time.Duration) bool {
	for _, began := range s.checks {
		if began >= since {
			return true
		}
	}
	return false
}

// takeCheck makes a range current up to the check's start if its cut is at the shard's end, and otherwise has it read.
func (s *stint) takeCheck(r result) {
	t, now := r.track, s.rangeOf(r.track)
	delete(s.checks, t)
	switch at := now.Position; {
	case r.end == nil:
	case now.Cut != nil && r.end.Next == cutEnd(now) && r.end.Last == at.Last && r.end.Epoch == at.Epoch && r.end.Shard == at.Shard:
		t.current = max(t.current, r.sent)
	case r.sent > t.cutAt:
		s.makeDue(t)
	}
}
