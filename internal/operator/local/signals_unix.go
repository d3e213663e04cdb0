//go:build unix

package local

import (
	"os/signal"
	"syscall"
)

const pauseSignal, resumeSignal = syscall.SIGSTOP, syscall.SIGCONT

// AllowBackgroundReads makes a read of the terminal fail, and not stop this process, if that is a background job.
func AllowBackgroundReads() { signal.Ignore(syscall.SIGTTIN) }
