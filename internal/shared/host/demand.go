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

// IdleCores returns a function that tells how many of its cores this process has lately had no use for. Any goroutine may call it.
//
// A thread that waits for a core counts like one that runs. So the kernel's work and other processes take cores away
// just as far as they delay this process, and those that give way to it take none.
func IdleCores(cores float64) func() float64 {
	wanted, at, demand := processorTime()+queuedTime(), time.Now(), 0.0
	var mu sync.Mutex
	return func() float64 {
		mu.Lock()
		defer mu.Unlock()
		if passed := time.Since(at); passed >= measureEvery {
			before := wanted
			wanted, at = processorTime()+queuedTime(), at.Add(passed)
			latest := min(max(float64(wanted-before)/float64(passed), 0), cores) // A thread that ends takes its waits with it.
			demand = latest + (demand-latest)*math.Exp2(-float64(passed)/float64(demandHalfLife))
		}
		return cores - demand
	}
}
