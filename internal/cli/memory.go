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
)

// BoundMemory prepares a command that may visit a million objects. See journal/rollout-plan.md.
func (c *Invocation) BoundMemory() {
	c.Directory.AdmitUpTo(maxBulkHeads)
	debug.SetGCPercent(bulkGarbage)
}
