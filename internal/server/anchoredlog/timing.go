package anchoredlog

import (
	"slices"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/server/health"
)

// timings is how long a log's writes have lately taken. The log's lock guards it.
type timings struct {
	// These are since the last sample. A write's sync counts from when it was submitted, so it includes the one before.
	worstWrite, worstSync time.Duration
	lastWrite             time.Duration
	// fullAt is when the disk last had no room for a write. What began before then is not sampled, since a full disk is not a slow one.
	fullAt time.Duration
	// outageAt is when the anchors were last out of reach. A write is timed only from then, since an outage is not slowness.
	// It is still sampled, because a node also drops its links to anchors that are merely slow.
	outageAt time.Duration
}

// A write is expected to take up to lateRatio times as long as the one before, but never more than maxExpected.
const lateRatio, maxExpected = 8, 20 * time.Second

// Sample returns the log's part of a node's measurements, and begins the next interval.
func (l *Log) Sample() health.Sample {
	l.mu.Lock()
	defer l.mu.Unlock()
	if i := slices.IndexFunc(l.outstanding, func(w *Write) bool { return w.counter == 0 }); i >= 0 {
		l.noteSync(l.outstanding[i])
	}
	s := health.Sample{Write: l.worstWrite, Sync: l.worstSync, Waiting: l.Waiting(), LastWrite: l.lastWrite, Distance: l.Distance()}
	if len(l.outstanding) > 0 && l.outstanding[0].submitted > l.fullAt {
		s.Write = max(s.Write, min(s.Waiting, l.rt.Elapsed()-l.outageAt))
	}
	l.worstWrite, l.worstSync = 0, 0
	return s
}

// Expected is how long a write may take on this node, as slow as its disk and anchors have lately been.
func (l *Log) Expected() time.Duration {
	l.mu.Lock()
	defer l.mu.Unlock()
	return min(lateRatio*l.lastWrite, maxExpected)
}

// Overdue reports whether a write has waited longer than expected, by more than a time-out.
func (l *Log) Overdue(timeout time.Duration) bool {
	waiting := l.Waiting()
	return waiting > timeout && waiting > timeout+l.Expected()
}

// noteSync takes a write that is being synced, or has just been. The caller holds the lock.
func (l *Log) noteSync(w *Write) {
	if w.submitted > l.fullAt {
		l.worstSync = max(l.worstSync, l.rt.Elapsed()-w.submitted)
	}
}

func (l *Log) noteFull() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.fullAt = l.rt.Elapsed()
}

// NoteOutage says that the anchors are out of reach.
func (l *Log) NoteOutage() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.outageAt = l.rt.Elapsed()
}

// WriteTime is how long the slowest of the latest writes has waited for the disk and the anchors, beyond their distance.
func (l *Log) WriteTime() time.Duration {
	l.mu.Lock()
	defer l.mu.Unlock()
	return max(max(l.lastWrite, l.worstWrite, l.Waiting())-l.Distance(), 0)
}

// Distance is the part of a write's time that is the way to anchors in other sites and back.
func (l *Log) Distance() time.Duration {
	if anchors := l.anchors.Load(); anchors != nil {
		return anchors.Distance()
	}
	return 0
}

// leastRelayedTrip is the round trip below which a relay costs as much time as it saves.
const leastRelayedTrip = time.Millisecond

// RelaysPay reports whether answers should go through the anchors too. Between sites that saves a round trip.
// Within one it saves half, which the further packets cost again as soon as the node or its anchors need rounds.
func (l *Log) RelaysPay() bool {
	anchors := l.anchors.Load()
	return anchors != nil && (anchors.Distance() > 0 || anchors.RoundTrip() >= leastRelayedTrip && l.Pace.Round() == 0)
}
