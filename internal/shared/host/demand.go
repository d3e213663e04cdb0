package host

import (
	"math"
	"sync"
	"time"
)

const (
	// measureEvery bounds the cost of measuring, which is a few system calls for each thread.
	measureEvery = 200 * time.Millisecond
	// demandHalfLife keeps a garbage collection or a checkpoint from counting for much.
	demandHalfLife = time.Second
)

// ProcessorTimes returns the seconds for which the processors that this process may use have been busy so far, and all of their seconds.
// Both are 0 if the system does not tell.
type ProcessorTimes func() (busy, all float64)

// IdleCores returns a function that tells how many of its cores this process has lately had no use for. Any goroutine may call it.
// The machine may be nil.
func IdleCores(cores float64, machine ProcessorTimes) func() float64 {
	last, demand := readUsage(machine), 0.0
	var mu sync.Mutex
	return func() float64 {
		mu.Lock()
		defer mu.Unlock()
		if passed := time.Since(last.at); passed >= measureEvery {
			now := readUsage(machine)
			latest := now.demandSince(last, cores)
			last, demand = now, latest+(demand-latest)*math.Exp2(-float64(passed)/float64(demandHalfLife))
		}
		return cores - demand
	}
}

// usage is a reading of this process, and of the processors that it may use.
type usage struct {
	at          time.Time
	ran, queued time.Duration
	busy, all   float64
}

func readUsage(machine ProcessorTimes) usage {
	u := usage{at: time.Now(), ran: processorTime(), queued: queuedTime()}
	if machine != nil {
		u.busy, u.all = machine()
	}
	return u
}

// demandSince returns how many of its cores the process has needed since an earlier reading.
//
// A thread that waits for a core counts like one that runs. So the kernel's work and other processes take cores away just as far
// as they delay this process, and those that give way to it take none. But the time for which its processors stood idle is to spare,
// whoever has waited: each round begins with a burst of threads that wait for each other. See journal/the-slow-mode.md.
func (u usage) demandSince(before usage, cores float64) float64 {
	passed := float64(u.at.Sub(before.at))
	ran := float64(u.ran-before.ran) / passed
	wanted := ran + max(float64(u.queued-before.queued), 0)/passed // A thread that ends takes its waits with it.
	if all := u.all - before.all; all > 0 && before.all > 0 {
		wanted = min(wanted, max(cores*(u.busy-before.busy)/all, ran))
	}
	return min(wanted, cores)
}
