package host

import (
	"runtime/metrics"
	"syscall"
	"time"
)

// Usage returns the processor time that this process has used, and the memory that Go holds for it.
func Usage() (cpu time.Duration, memory uint64) {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // fails only on bad arguments
	samples := []metrics.Sample{{Name: "/memory/classes/total:bytes"}, {Name: "/memory/classes/heap/released:bytes"}}
	metrics.Read(samples)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano()), samples[0].Value.Uint64() - samples[1].Value.Uint64()
}
