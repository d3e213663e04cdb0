// Package meter counts durations on the path of a commit. Counting takes no lock, allocates nothing and
// reads no clock, and the simulator runs it like the rest.
package meter

import (
	"sync/atomic"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

const us, ms = time.Microsecond, time.Millisecond

// bounds include 50 ms, the promised p99, so that the share of commits above it is exact.
var bounds = [...]time.Duration{
	100 * us, 250 * us, 500 * us, 750 * us, ms, 1500 * us, 2 * ms, 3 * ms, 5 * ms, 7500 * us, 10 * ms,
	15 * ms, 25 * ms, 35 * ms, 50 * ms, 75 * ms, 100 * ms, 250 * ms, 500 * ms, 1000 * ms, 2500 * ms, 5000 * ms,
}

// Histogram counts durations. The zero value is ready, and any goroutine may use it.
type Histogram struct {
	counts [len(bounds) + 1]atomic.Uint64
	sum    atomic.Int64 // This is in microseconds. At full load, nanoseconds would overflow within a month.
}

// Observe counts one duration.
func (h *Histogram) Observe(d time.Duration) {
	i := 0
	for i < len(bounds) && d > bounds[i] {
		i++
	}
	h.counts[i].Add(1)
	h.sum.Add(d.Microseconds())
}

// Total returns the sum and the number of the durations so far.
func (h *Histogram) Total() (sum time.Duration, count uint64) {
	for i := range h.counts {
		count += h.counts[i].Load()
	}
	return time.Duration(h.sum.Load()) * us, count // The sum may wrap, which the difference of two survives.
}

// Message returns the counts so far.
func (h *Histogram) Message() *pb.Histogram {
	m := &pb.Histogram{SumUs: h.sum.Load()}
	for i := range h.counts {
		bucket := &pb.Histogram_Bucket{Count: h.counts[i].Load()}
		if i < len(bounds) {
			bucket.UpToUs = bounds[i].Microseconds()
		}
		m.Buckets = append(m.Buckets, bucket)
	}
	return m
}
