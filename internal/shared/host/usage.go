package host

import (
	"runtime/metrics"
	"time"
)

// Usage returns the processor time that this process has used, and the memory that Go holds for it.
func Usage() (cpu time.Duration, memory uint64) {
	samples := []metrics.Sample{{Name: "/memory/classes/total:bytes"}, {Name: "/memory/classes/heap/released:bytes"}}
	metrics.Read(samples)
	return processorTime(), samples[0].Value.Uint64() - samples[1].Value.Uint64()
}
