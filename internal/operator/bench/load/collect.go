package load

import (
	"math"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"sync"

	"github.com/ledgerlock/ledgerlock/internal/shared/host"
)

// The heap may grow by growth times a ballast, which has bytesPerRate for each call a second, up to most.
// A fleet's commit leaves about 3.5 kB of garbage, so with the room that its own heap adds, a run of 15 s needs no collection.
const bytesPerRate, most, growth = 12 << 10, 768 << 20, 4

// SpaceCollections keeps the load's own garbage collections from passing for the servers' latency.
// One stalls every call in the process, where real clients would each collect alone. So the heap gets room for some
// seconds of garbage at this rate, 0 being saturation, until the result is called. GOMEMLIMIT sets another size.
func SpaceCollections(rate float64) (done func()) {
	if limit := debug.SetMemoryLimit(-1); limit < math.MaxInt64 {
		debug.SetGCPercent(-1)
		touch(int(limit) / 10 * 9)
		return func() {}
	}
	size := most
	if rate > 0 {
		size = int(min(rate*bytesPerRate, most))
	}
	ballast := make([]byte, size) // never touched, so it takes no memory itself
	debug.SetGCPercent(growth * 100)
	touch(growth * size)
	return func() { runtime.KeepAlive(ballast) }
}

// Collect puts the next collection as far off as it can be. It is for a load whose setup has grown the heap, as a fleet's does.
func Collect() {
	runtime.GC()
	heap := []metrics.Sample{{Name: "/gc/heap/goal:bytes"}, {Name: "/gc/heap/live:bytes"}}
	metrics.Read(heap)
	room := int64(heap[0].Value.Uint64()) - int64(heap[1].Value.Uint64())
	touch(int(min(max(room, 0)/10*9, growth*most)))
}

// touch uses so much of the heap once, before anything is measured, since that is slow the first time.
// It asks for huge pages there: each call touches some cold memory, and in a virtual machine a missed page costs as much as a seal.
func touch(size int) {
	const page = 4 << 10
	var touching sync.WaitGroup
	room := make([][]byte, 16)
	for i := range room {
		room[i] = host.Blocks(size / len(room))
		touching.Go(func() {
			for at := 0; at < len(room[i]); at += page {
				room[i][at] = 1
			}
		})
	}
	touching.Wait()
	clear(room)
	runtime.GC()
}
