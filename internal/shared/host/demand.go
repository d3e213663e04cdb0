package host

import (
	"math"
	"time"
)

// demandHalfLife keeps a garbage collection or a checkpoint from counting for much.
const demandHalfLife = 300 * time.Millisecond

// IdleCores returns a function that tells how many of its cores this process has lately had no use for.
//
// A thread that waits for a core counts like one that runs. So the kernel's work and other processes take cores away
// just as far as they delay this process, and those that give way to it take none.
func IdleCores(cores float64) func() float64 {
	wanted, at, demand := processorTime()+queuedTime(), time.Now(), 0.0
	return func() float64 {
		before, since := wanted, at
		wanted, at = processorTime()+queuedTime(), time.Now()
		if passed := at.Sub(since); passed > 0 {
			latest := min(max(float64(wanted-before)/float64(passed), 0), cores) // A thread that ends takes its waits with it.
			demand = latest + (demand-latest)*math.Exp2(-float64(passed)/float64(demandHalfLife))
		}
		return cores - demand
	}
}
