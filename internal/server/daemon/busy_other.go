//go:build !linux

package daemon

// processorTimes knows nothing of other systems, so a node there goes by its own process alone.
func processorTimes() (busy, all float64) { return 0, 0 }

func allowedProcessors() (machine string, numbers []uint32) { return "", nil }
