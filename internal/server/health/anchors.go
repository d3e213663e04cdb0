package health

import (
	"slices"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// Anchor is how long one of a node's anchors has lately taken. It serves only to name a slow anchor to an operator:
// the node passes one over by itself, from one write to the next (anchor/spares.go).
type Anchor struct {
	write     window
	worst     time.Duration // This is of the current interval.
	sampledAt time.Duration
	// latest is the worst of the interval that has just ended. If that was slow, the anchor is in doubt until a time.
	latest, doubtedUntil time.Duration
	// named is the delay for which the anchor is named as slow until a time, and usual that of its set then.
	named struct{ delay, usual, until time.Duration }
	// slowest is the slowest answer of late, which shows the cause.
	slowest struct{ took, sync, at time.Duration }
}

// anchorMemory is how long an idle node holds its last writes against an anchor.
const anchorMemory = time.Minute

// doubt is how long one slow interval leaves an anchor in doubt, in election time-outs.
const doubt = 2

// Answered takes the time that a write took from the node and back, and the part of it that the anchor says was its disk's.
func (a *Anchor) Answered(now, took, sync time.Duration) {
	a.worst = max(a.worst, took)
	if s := &a.slowest; took > s.took/2 || now-s.at > anchorMemory {
		s.took, s.sync, s.at = took, sync, now
	}
}

// EndInterval takes how long the write that is under way has waited, or 0.
func (a *Anchor) EndInterval(now, waiting time.Duration) {
	if a.latest = max(a.worst, waiting); a.latest > 0 {
		a.write.add(a.latest)
		a.worst, a.sampledAt = 0, now
	}
}

// Compare judges the anchor against its set, after an interval has ended for all of them.
// A slow anchor is passed over, and with fewer writes may be slow less often. So a third as many slow intervals
// keep it named, and it then has a probation, as a node does.
func (a *Anchor) Compare(set []*Anchor, now, election time.Duration) {
	delay, usual := a.write.trusted, usualDelay(set)
	if now < a.named.until && !farSlower(delay, usual, election) {
		delay = a.write.suspected
	}
	if farSlower(delay, usual, election) {
		a.named.delay, a.named.usual, a.named.until = delay, usual, now+probation*election
	}
	if now < a.named.until {
		a.doubtedUntil = 0
	} else if farSlower(a.latest, usual, election) {
		a.doubtedUntil = now + doubt*election
	}
}

// InDoubt reports whether the anchor has just been slow, but not often enough to be named. It should then get every write,
// since one that is slow only under its full load looks well as soon as it is passed over.
func (a *Anchor) InDoubt(now time.Duration) bool { return now < a.doubtedUntil }

// usualDelay is that of the quickest majority of a set.
func usualDelay(set []*Anchor) time.Duration {
	var delays []time.Duration
	for _, other := range set {
		delays = append(delays, other.write.figure)
	}
	slices.Sort(delays)
	return delays[len(delays)/2]
}

// Among returns why the anchor is much slower than the quickest majority of its set, or nil if it isn't.
func (a *Anchor) Among(set []*Anchor, now, election time.Duration) *pb.Slowness {
	delay, usual := a.write.trusted, usualDelay(set)
	if now < a.named.until && !farSlower(delay, usual, election) {
		delay, usual = a.named.delay, a.named.usual
	}
	if !farSlower(delay, usual, election) || now-a.sampledAt > anchorMemory {
		return nil
	}
	found := &pb.Slowness{Cause: pb.Slowness_NETWORK, DelayUs: delay.Microseconds(), PeerDelayUs: usual.Microseconds()}
	switch s := a.slowest; {
	case s.sync == 0 || !farSlower(s.took, usual, election): // No slow write has been answered yet.
		found.Cause = pb.Slowness_UNKNOWN
	case s.sync > s.took/4:
		found.Cause = pb.Slowness_DISK
	}
	return found
}
