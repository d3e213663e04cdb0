package anchor_test

import (
	"slices"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

func TestNodeJoinsThroughAnchorsThatAreSlowerThanItsTimeout(t *testing.T) {
	r := newRig(t, 3)
	for _, s := range r.anchors {
		s.disk.SyncTime = 4 * time.Second
	}
	n := r.start()
	must.Equal(t, r.RunUntil(3*time.Minute, func() bool { return n.record != nil }), true)
}

// On a busy machine, another majority is the first to answer each round.
func TestNodeJoinsInAFewRoundsWhicheverAnchorsAnswerFirst(t *testing.T) {
	const slowest = 400 * time.Millisecond
	for _, size := range []int{3, 5, 9} {
		r := newWarmRig(t, size)
		var times []time.Duration
		for range 20 {
			n, began := r.start(), r.Now()
			for n.record == nil && r.Now() < began+5*time.Minute {
				for _, s := range r.anchors {
					s.Delay = slowest - time.Duration(r.Rand.Int64N(int64(slowest/2)))
				}
				r.RunFor(slowest / 8)
			}
			times = append(times, r.Now()-began)
			n.crash()
		}
		slices.Sort(times)
		t.Logf("%d anchors: median %v, longest %v", size, times[len(times)/2], slices.Max(times))
		// The Hello, two rounds and the write take one answer each. Each anchor beyond a majority may cost another round.
		if limit := time.Duration(4+size/2) * slowest; slices.Max(times) > limit {
			t.Errorf("%d anchors: a start took more than %v", size, limit)
		}
	}
}
