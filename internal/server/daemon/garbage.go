package daemon

import (
	"context"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/server/node"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
)

// Go lets the garbage grow as large as the live heap, because a collection usually costs in proportion to that. But large
// contents have no pointers, and cost a collection almost nothing. So a heap that is mostly contents is collected sooner.
// A fixed limit would instead have a node with many clients, or a follower that is behind, do little but collect.
//
// The opposite holds for a busy node. Its entries are garbage after a second, and each collection delays the calls of that moment.
// So it gets all the room that the manual's memory leaves. journal/the-tail-at-the-peak.md has the measurements.

const (
	// The garbage may always grow to leastRoom bytes, and to roomPerScanned times the bytes that a collection must scan.
	leastRoom, roomPerScanned  = 512 << 20, 3
	usualPercent, leastPercent = 100, 25
	// Whatever it holds, a heap that could stay within heapBudget does, with budgetPerConnection more for each busy connection.
	// With Pebble's cache and memtables, and pages that Go has yet to give back, that makes the manual's 1.5 GiB.
	heapBudget, budgetPerConnection = 1152 << 20, 30 << 10
	// A busy node gets busyRoom, as far as that keeps its heap within busyBudget, and budgetPerConnection more for each connection.
	busyRoom, busyBudget = 700 << 20, 1024 << 20
)

// garbagePercent is the value of GOGC for a heap. It changes in large steps, since setting it stops the process for a moment.
func garbagePercent(live, scanned uint64, busy bool, connections uint64) int {
	const step = usualPercent / 4
	var more uint64
	if busy {
		more = connections * budgetPerConnection
		room := min(busyRoom, busyBudget+more-min(live, busyBudget+more))
		if roomy := room * 100 / max(live, 1<<20) / step * step; roomy >= usualPercent {
			return int(roomy)
		}
	}
	percent := uint64(usualPercent)
	room := max(leastRoom, roomPerScanned*scanned)
	if budget := heapBudget + more; live < budget {
		room = min(room, budget-live)
	}
	for percent > leastPercent && live*percent/100 > room {
		percent /= 2
	}
	return int(percent)
}

// collector is a node's monitor that also suits Go's collector and scheduler to the node.
type collector struct {
	node.Monitor
	ctx         context.Context
	nodesOnHost int
}

func (c collector) Watch(v node.View) {
	c.Monitor.Watch(v)
	go followLoad(c.ctx, v, c.nodesOnHost)
}

// A node counts as busy for busyTicks of loadTick after it last was, so that a short stall does not bring on a collection.
const loadTick, busyTicks = 100 * time.Millisecond, 50

// followLoad keeps the collector and the scheduler in step with the node until ctx ends. It leaves alone what GOGC or GOMAXPROCS has set.
func followLoad(ctx context.Context, v node.View, nodesOnHost int) {
	garbage, setsThreads := newGarbageLimit(), os.Getenv("GOMAXPROCS") == ""
	usual, busyFor := runtime.GOMAXPROCS(0), 0
	for ticks := time.Tick(loadTick); ; {
		select {
		case <-ctx.Done():
			return
		case <-ticks:
		}
		if busyFor = max(busyFor-1, 0); v.Busy() {
			busyFor = busyTicks
		}
		threads := usual
		if busyFor > 0 {
			threads = busyThreads(usual, nodesOnHost)
		}
		if setsThreads {
			runtime.GOMAXPROCS(threads) // This stops the process only if the number changes.
		}
		garbage.review(busyFor > 0, uint64(v.Connections()))
	}
}

// limitGarbage keeps the collector in step with the heap of a node that has no clients yet. Its result ends that, and puts the usual limit back.
func limitGarbage(ctx context.Context) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	garbage, reviews := newGarbageLimit(), host.NewGroup(host.Real)
	reviews.Go(func() {
		for host.Sleep(ctx, host.Real, loadTick) {
			garbage.review(false, 0)
		}
	})
	return func() {
		cancel()
		reviews.Wait()
		garbage.set(usualPercent)
	}
}

// garbageLimit is the collector's setting. It stays as it is if GOGC has given one.
type garbageLimit struct {
	heap    []metrics.Sample
	given   bool
	percent int
}

func newGarbageLimit() *garbageLimit {
	heap := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/scan/heap:bytes"}}
	return &garbageLimit{heap: heap, given: os.Getenv("GOGC") != "", percent: usualPercent}
}

func (g *garbageLimit) review(busy bool, connections uint64) {
	metrics.Read(g.heap)
	g.set(garbagePercent(g.heap[0].Value.Uint64(), g.heap[1].Value.Uint64(), busy, connections))
}

func (g *garbageLimit) set(percent int) {
	if !g.given && percent != g.percent {
		debug.SetGCPercent(percent)
		g.percent = percent
	}
}
