package daemon

import (
	"context"
	"os"
	"runtime/debug"
	"runtime/metrics"
	"time"
)

// Go lets the garbage grow as large as the live heap, because a collection usually costs in proportion to that. But large
// contents have no pointers, and cost a collection almost nothing. So a heap that is mostly contents is collected sooner.
// A fixed limit would instead have a node with many clients, or a follower that is behind, do little but collect.
//
// The opposite holds for a fleet's connections, which are small and dear to mark. When a burst of commits meets a heap
// that has little else, it would be collected several times in the first second. So the garbage may then grow larger.

const (
	// The garbage may always grow to leastRoom bytes, and to roomPerScanned times the bytes that a collection must scan.
	leastRoom, roomPerScanned               = 512 << 20, 3
	usualPercent, leastPercent, mostPercent = 100, 25, 800
	// From dearScan bytes to scan, the garbage of burstTime may gather, up to leastRoom.
	dearScan, burstTime = 16 << 20, 4 * time.Second
	checkEvery          = 100 * time.Millisecond
)

// garbagePercent is the value of GOGC for a heap, of which so many bytes are allocated in burstTime.
// It changes in large steps, since setting it stops the process for a moment.
func garbagePercent(live, scanned, allocated uint64) int {
	percent := uint64(usualPercent)
	for percent > leastPercent && live*percent/100 > max(leastRoom, roomPerScanned*scanned) {
		percent /= 2
	}
	for percent < mostPercent && scanned >= dearScan && 2*live*percent/100 <= min(allocated, leastRoom) {
		percent *= 2
	}
	return int(percent)
}

// LimitGarbage keeps the process's collector in step with its heap until ctx ends, unless GOGC has set it.
func LimitGarbage(ctx context.Context) {
	if os.Getenv("GOGC") != "" {
		return
	}
	heap := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/scan/heap:bytes"}, {Name: "/gc/heap/allocs:bytes"}}
	var total, recent uint64 // Recent is the most that was allocated between two checks. It fades.
	for current, ticks := usualPercent, time.Tick(checkEvery); ; {
		select {
		case <-ctx.Done():
			return
		case <-ticks:
		}
		metrics.Read(heap)
		total, recent = heap[2].Value.Uint64(), max(heap[2].Value.Uint64()-total, recent-recent/32)
		if percent := garbagePercent(heap[0].Value.Uint64(), heap[1].Value.Uint64(), recent*uint64(burstTime/checkEvery)); percent != current {
			debug.SetGCPercent(percent)
			current = percent
		}
	}
}
