package agent

import (
	"runtime"
	"runtime/debug"
)

// SaveMemory tunes a process that runs only an agent. An appliance has more time than memory.
func SaveMemory() {
	runtime.GOMAXPROCS(1) // Each processor would keep its own buffers and heap.
	debug.SetGCPercent(25)
	releaseProgram()
}

// ReleaseMemory gives back what that process needed only to connect, or for a change.
func ReleaseMemory() {
	runtime.GC() // A sync.Pool outlasts one collection.
	debug.FreeOSMemory()
	releaseProgram()
}
