package meter

import (
	"maps"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

func TestABoundBelongsToItsBucket(t *testing.T) {
	var h Histogram
	for _, d := range []time.Duration{0, 50 * ms, 50*ms + 1, time.Hour} {
		h.Observe(d)
	}
	got := map[int64]uint64{}
	for _, b := range h.Message().Buckets {
		if b.Count > 0 {
			got[b.UpToUs] = b.Count
		}
	}
	if want := map[int64]uint64{100: 1, 50_000: 1, 75_000: 1, 0: 1}; !maps.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
	must.Equal(t, h.Message().SumUs, (time.Hour + 100*ms).Microseconds())
	must.Equal(t, testing.AllocsPerRun(100, func() { h.Observe(ms) }), 0)
}

func BenchmarkObserve(b *testing.B) {
	var h Histogram
	b.RunParallel(func(pb *testing.PB) {
		for pb.Next() {
			h.Observe(4 * ms)
		}
	})
}
