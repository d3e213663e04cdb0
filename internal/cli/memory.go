package cli

import (
	"runtime/debug"
)

const (
	// maxBulkHeads is how many heads a state directory may have before the commands on many objects add no more.
	// Each takes over a kilobyte of memory.
	maxBulkHeads = 64 << 10
	// MaxReportHeads is the same for fleet status. That is run often, and every run would first read the proofs of the last.
	MaxReportHeads = 1 << 10
	// bulkGarbage is how far such a command's heap may grow between collections, in percent.
	bulkGarbage = 40
	// wavesGarbage is the same for a rollout in waves, which holds about 170 bytes for each object.
	wavesGarbage = 25
)

// BoundMemory prepares a command that may visit a million objects. See journal/rollout-plan.md.
func (c *Invocation) BoundMemory() {
	c.Directory.AdmitUpTo(maxBulkHeads)
	debug.SetGCPercent(bulkGarbage)
}

// BoundWavesMemory follows BoundMemory once a rollout is known to go in waves. See journal/large-waves.md.
func (*Invocation) BoundWavesMemory() { debug.SetGCPercent(wavesGarbage) }
