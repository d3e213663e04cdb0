package host

import (
	"fmt"
	"os"
	"time"
)

// queuedTime is how long this process's threads have been ready to run, and have waited for a core. It is 0 if the kernel doesn't say.
func queuedTime() (total time.Duration) {
	threads, _ := os.ReadDir("/proc/self/task")
	for _, thread := range threads {
		var ran, queued time.Duration
		line, _ := os.ReadFile("/proc/self/task/" + thread.Name() + "/schedstat")
		_, _ = fmt.Sscan(string(line), &ran, &queued)
		total += queued
	}
	return total
}
