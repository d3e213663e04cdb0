package daemon

import (
	"context"
	"os"
	"runtime/debug"
	"runtime/metrics"
	"strconv"
	"time"
)

// Go lets the garbage grow as large as the live heap, because a collection usually costs in proportion to that. But large
// contents have no pointers, and cost a collection almost nothing. So a heap that is mostly contents is collected sooner.
// A fixed limit would instead have a node with many clients, or a follower that is behind, do little but collect.

const (
	// The garbage may always grow to leastRoom bytes, and to roomPerScanned times the bytes that a collection must scan.
	leastRoom, roomPerScanned  = 512 << 20, 3
	usualPercent, leastPercent = 100, 25
)

// garbagePercent is the value of GOGC for a heap. It changes in large steps, since setting it stops the process for a moment.
func garbagePercent(live, scanned uint64) int {
	percent := uint64(usualPercent)
	floor, _ := strconv.Atoi(os.Getenv("GCFLOOR"))
	for percent < 800 && live*percent/100 < uint64(floor)<<20 {
		percent *= 2
	}
	for percent > leastPercent && live*percent/100 > max(leastRoom, roomPerScanned*scanned) {
		percent /= 2
	}
	return int(percent)
}

// LimitGarbage keeps the process's collector in step with its heap until ctx ends, unless GOGC has set it.
func LimitGarbage(ctx context.Context) {
	if os.Getenv("GOGC") != "" {
		return
	}
	heap := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/scan/heap:bytes"}}
	for current, ticks := usualPercent, time.Tick(100*time.Millisecond); ; {
		select {
		case <-ctx.Done():
			return
		case <-ticks:
		}
		metrics.Read(heap)
		if percent := garbagePercent(heap[0].Value.Uint64(), heap[1].Value.Uint64()); percent != current {
			debug.SetGCPercent(percent)
			current = percent
		}
	}
}
