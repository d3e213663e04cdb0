package daemon

import (
	"os"
	"runtime"
	"time"

	"golang.org/x/sys/unix"
)

// Go's monitor thread and its idle workers poll with sleeps of a few microseconds, which takes up to a fifth of a server's
// processor time. Linux may end a thread's sleep late by its timer slack, so more slack makes them poll less often.
// Packets, disks and other threads still wake it at once. journal/timer-slack.md has the measurements.
const systemSlack, serverSlack = 50 * time.Microsecond, 500 * time.Microsecond

// RestartWithTimerSlack replaces the program by itself, with the same process ID, because the threads that Go has already
// started can only inherit their slack. It must come before the program does anything.
// It returns if the slack has been set already, by this function or by an operator, or if the system refuses.
func RestartWithTimerSlack() {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	program, err := os.Executable()
	if err != nil || timerSlack() != systemSlack {
		return
	}
	if unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(serverSlack), 0, 0, 0) == nil && timerSlack() == serverSlack {
		shortenSlice()
		_ = unix.Exec(program, os.Args, os.Environ()) // This is for speed alone.
	}
}

func timerSlack() time.Duration {
	nanoseconds, _ := unix.PrctlRetInt(unix.PR_GET_TIMERSLACK, 0, 0, 0, 0)
	return time.Duration(nanoseconds)
}

// serverSlice is how long a thread may run before one that has just woken may take its core. Linux heeds it from 6.12 on.
const serverSlice = 200 * time.Microsecond

// shortenSlice keeps a commit from waiting behind a collection or a checkpoint for the system's own slice, of about 3 ms.
func shortenSlice() {
	if attributes, err := unix.SchedGetAttr(0, 0); err == nil && attributes.Policy == unix.SCHED_NORMAL {
		attributes.Runtime = uint64(serverSlice)
		_ = unix.SchedSetAttr(0, attributes, 0) // This is for speed alone.
	}
}
