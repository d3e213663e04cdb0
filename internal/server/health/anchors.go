package health

import (
	"slices"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// Anchor is how long one of a node's anchors has lately taken. It only names a slow anchor to an operator:
// the node passes one over by itself, from one write to the next (anchor/spares.go).
type Anchor struct {
	write     window
	worst     time.Duration // This is of the current interval.
	sampledAt time.Duration
	// slowest is the slowest answer of late, which shows the cause.
	slowest struct{ took, sync, at time.Duration }
}

// anchorMemory is how long an idle node holds its last writes against an anchor.
const anchorMemory = time.Minute

// Answered takes the time that a write took from the node and back, and the part of it that the anchor says was its disk's.
func (a *Anchor) Answered(now, took, sync time.Duration) {
	a.worst = max(a.worst, took)
	if s := &a.slowest; took > s.took/2 || now-s.at > anchorMemory {
		s.took, s.sync, s.at = took, sync, now
	}
}

// EndInterval takes how long the write that is under way has waited, or 0.
func (a *Anchor) EndInterval(now, waiting time.Duration) {
	if worst := max(a.worst, waiting); worst > 0 {
		a.write.add(worst)
		a.worst, a.sampledAt = 0, now
	}
}

// Among returns why the anchor is much slower than the quickest majority of its set, or nil if it isn't.
func (a *Anchor) Among(set []*Anchor, now, election time.Duration) *pb.Slowness {
	var delays []time.Duration
	for _, other := range set {
		delays = append(delays, other.write.figure)
	}
	slices.Sort(delays)
	delay, usual := a.write.trusted, delays[len(delays)/2]
	if !Slower(delay, usual, election) || now-a.sampledAt > anchorMemory {
		return nil
	}
	found := &pb.Slowness{Cause: pb.Slowness_NETWORK, DelayUs: delay.Microseconds(), PeerDelayUs: usual.Microseconds()}
	switch s := a.slowest; {
	case s.sync == 0 || !Slower(s.took, usual, election): // It is of the first release, or no slow write has been answered yet.
		found.Cause = pb.Slowness_UNKNOWN
	case s.sync > s.took/4:
		found.Cause = pb.Slowness_DISK
	}
	return found
}
