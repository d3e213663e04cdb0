package daemon

import (
	"context"
	"os"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/server/node"
)

// Go lets the garbage grow as large as the live heap, because a collection usually costs in proportion to that. But large
// contents have no pointers, and cost a collection almost nothing. So a heap that is mostly contents is collected sooner.
// A fixed limit would instead have a node with many clients, or a follower that is behind, do little but collect.
//
// The opposite holds for connections, which are small and dear to mark. A burst of commits from a fleet would have every node
// mark them all twice in its first seconds, just when its clients all need new keys. So a busy node gets room for each connection.
// journal/fleet-limit.md has the measurements.

const (
	// The garbage may always grow to leastRoom bytes, and to roomPerScanned times the bytes that a collection must scan.
	leastRoom, roomPerScanned  = 512 << 20, 3
	usualPercent, leastPercent = 100, 25
	// Whatever it holds, a heap that could stay within heapBudget does, with budgetPerConnection more for each busy connection.
	// With Pebble's cache, that makes the manual's 1.5 GiB.
	heapBudget, budgetPerConnection = 1280 << 20, 30 << 10
	// A busy node gets roomPerConnection for each connection, up to mostRoom. That keeps it within 1 GiB and 30 KiB a connection.
	roomPerConnection, mostRoom = 48 << 10, 700 << 20
)

// garbagePercent is the value of GOGC for a heap. It changes in large steps, since setting it stops the process for a moment.
func garbagePercent(live, scanned, busyConnections uint64) int {
	const step = usualPercent / 4
	if roomy := min(busyConnections*roomPerConnection, mostRoom) * 100 / max(live, 1<<20) / step * step; roomy >= usualPercent {
		return int(roomy)
	}
	percent := uint64(usualPercent)
	room := max(leastRoom, roomPerScanned*scanned)
	if budget := heapBudget + busyConnections*budgetPerConnection; live < budget {
		room = min(room, budget-live)
	}
	for percent > leastPercent && live*percent/100 > room {
		percent /= 2
	}
	return int(percent)
}

// collector is a node's monitor that also suits Go's collector to the node.
type collector struct {
	node.Monitor
	ctx context.Context
}

func (c collector) Watch(v node.View) {
	c.Monitor.Watch(v)
	go limitGarbage(c.ctx, v)
}

// limitGarbage keeps the process's collector in step with its heap until ctx ends, unless GOGC has set it.
func limitGarbage(ctx context.Context, v node.View) {
	if os.Getenv("GOGC") != "" {
		return
	}
	heap := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/scan/heap:bytes"}}
	var busyConnections uint64
	for current, ticks := usualPercent, time.Tick(100*time.Millisecond); ; {
		select {
		case <-ctx.Done():
			return
		case <-ticks:
		}
		// It fades over a few seconds, so that a short stall does not bring on a collection.
		busyConnections = max(uint64(v.BusyConnections()), busyConnections*63/64)
		metrics.Read(heap)
		if percent := garbagePercent(heap[0].Value.Uint64(), heap[1].Value.Uint64(), busyConnections); percent != current {
			debug.SetGCPercent(percent)
			current = percent
		}
	}
}
