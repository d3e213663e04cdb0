// Package bubble runs tests on the fake clock of testing/synctest, in a way that the race detector survives. It is for tests only.
//
// The runtime gives all of a bubble's timers one context in the race detector, and a goroutine that finds its timer expired fires it
// on its own thread. Two threads that do so at once corrupt the context, and the detector ends the process (golang/go#78156).
// Firing a timer can't be preempted, so that never happens with one processor. The detector finds races by the order of events,
// and needs no two goroutines to run at once.
package bubble

import (
	"runtime"
	"sync"
	"testing"
	"testing/synctest" //nolint:depguard // This is the one place that may use it.
)

// processors holds the process to one processor while any bubble is open.
var processors struct {
	sync.Mutex
	bubbles int
	usual   int // This is the limit from before the first of those bubbles.
}

// Test is synctest.Test. With the race detector, the whole process has one processor meanwhile.
func Test(t *testing.T, test func(*testing.T)) {
	t.Helper()
	if raceDetector {
		enter()
		defer leave()
	}
	synctest.Test(t, test)
}

// Wait is synctest.Wait.
func Wait() { synctest.Wait() }

func enter() {
	processors.Lock()
	defer processors.Unlock()
	if processors.bubbles == 0 {
		processors.usual = runtime.GOMAXPROCS(1)
	}
	processors.bubbles++
}

func leave() {
	processors.Lock()
	defer processors.Unlock()
	processors.bubbles--
	if processors.bubbles == 0 {
		runtime.GOMAXPROCS(processors.usual)
	}
}
