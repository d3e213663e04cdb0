package main

import "runtime/debug"

const (
	// maxBulkHeads is how many heads a state directory may have before the commands on many objects add no more.
	// Each takes over a kilobyte of memory.
	maxBulkHeads = 64 << 10
	// maxReportHeads is the same for fleet status. That is run often, and every run would first read the proofs of the last.
	maxReportHeads = 1 << 10
	// bulkGarbage is how far such a command's heap may grow between collections, in percent.
	bulkGarbage = 40
)

// boundMemory prepares a command that may visit a million objects. See journal/rollout-plan.md.
func (c *invocation) boundMemory() {
	c.directory.AdmitUpTo(maxBulkHeads)
	debug.SetGCPercent(bulkGarbage)
}
