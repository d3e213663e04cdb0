package local

import "syscall"

// Windows has no such signals, so sending one fails.
const pauseSignal, resumeSignal = syscall.Signal(-1), syscall.Signal(-1)

// AllowBackgroundReads does nothing, since Windows stops no process for a read.
func AllowBackgroundReads() {}
