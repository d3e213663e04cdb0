package archive

import (
	"slices"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// A restore takes the newest base that is ready, and must find there every verdict that was ever archived. So a new base takes over in steps:
//
//  1. It is built while the old one goes on, so the lag stays small.
//  2. Once each of its ranges has a cut, it has to reach the old one's cuts of that moment. That shows that it keeps up.
//  3. The old one reads every range once more, which a shard that has been rolled back would refuse.
//     Its last segment then closes it, and no follower can add to it.
//  4. The new one reaches the old one's last cuts, and is ready.

// handover belongs to the writer of the new base. It is nil if there is no old one.
type handover struct {
	old  *writer
	goal *tip // This is nil before the second step.
}

// lacks reports whether a range of the new base is behind the goal.
func (h *handover) lacks(r *pb.ArchiveState_Range) bool {
	return h != nil && h.goal != nil && isBehind(r, h.goal.state)
}

// isBehind reports whether another state of the same epoch has a later cut of any of a range.
func isBehind(r *pb.ArchiveState_Range, other *pb.ArchiveState) bool {
	return slices.ContainsFunc(rangesIn(other, r.Position), func(old *pb.ArchiveState_Range) bool {
		// A child's ID is above its parent's.
		return r.Cut.GetShard() < old.Cut.GetShard() || r.Cut.GetIndex() < old.Cut.GetIndex()
	})
}

func (h *handover) reached(s *pb.ArchiveState) bool {
	return !slices.ContainsFunc(s.Ranges, h.lacks) && s.GetMapVersion() >= h.goal.state.GetMapVersion()
}

// step reports whether the new base, whose ranges all have a cut, may be ready.
func (h *handover) step(s *stint) bool {
	if old := h.old.tip.Load(); h.goal == nil || old.closed() {
		h.goal = old
	}
	if !h.reached(s.state.ArchiveState) || s.tip.Load().Number == 0 { // A reader expects a closed base to have a successor.
		return false
	}
	h.old.closeFor(s.writer)
	return h.goal.closed()
}

// nextStage is that of a segment that would end the body as it is.
func (s *stint) nextStage() pb.SegmentHeader_Stage {
	unread := func(r *pb.ArchiveState_Range) bool { return s.tracks[r.Position.First].cutAt < s.closingSince }
	switch {
	case s.closingSince != 0 && !slices.ContainsFunc(s.state.Ranges, unread):
		return pb.SegmentHeader_CLOSED
	case s.tip.Load().ready(), countCuts(s.state.ArchiveState) == len(s.state.Ranges) && (s.handover == nil || s.handover.step(s)):
		return pb.SegmentHeader_READY
	}
	return pb.SegmentHeader_BUILDING
}

const (
	// leastBasePeriod is the usual time between bases. A new one is rid of what a retention has dropped, and has fewer and larger objects.
	leastBasePeriod = 7 * 24 * time.Hour
	// largeSegment is a size at which the number of objects no longer slows a restore.
	largeSegment = 1 << 20
	// leastChanges keeps a small, busy cluster from making base after base. A restore reads so much in a few seconds.
	leastChanges = 256 << 20
)

// outdated says why a base that is ready needs a successor, or nothing. It had so many bytes when it became ready.
func (f *Follower) outdated(t *tip, readyBytes int64) string {
	s, period := t.state, f.BaseEvery
	if period == 0 { // A base holds about one retention's commits, so a shorter period would write each of them more than twice.
		period = max(leastBasePeriod, time.Duration(s.RetentionMs)*time.Millisecond)
	}
	gains := f.BaseEvery != 0 || s.RetentionMs != 0 || t.BaseBytes < largeSegment*int64(t.Number)
	switch root := s.Confirmation.GetRootKey(); {
	case t.closed():
		return "the last one has been closed"
	case f.NewBase:
		return "it was asked for"
	case root.GetSettled() && !root.EqualVT(s.FirstConfirmation.GetRootKey()):
		return "the root key has changed"
	case !slices.Equal(t.Ca, f.Verifier.CA().Current().Key()):
		return "the CA has been replaced"
	case s.HasGap:
		return "a retention has dropped records before they were archived"
	case f.BaseEvery == 0 && s.RetentionMs != 0 && t.BaseBytes-readyBytes > max(readyBytes, f.LeastChanges):
		// A restore then reads at most about twice the base. Without a retention, a new one would be as large as this one.
		return "the changes outweigh the last one"
	case gains && wholeUntil(s)-t.ReadyMs >= period.Milliseconds():
		return "it is due"
	}
	return ""
}
