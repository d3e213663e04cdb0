package daemon

import (
	"os"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// processorTimes returns the seconds for which the processors that this process may use have been busy so far, and
// all of their seconds. Other programs, the kernel's networking and the time that a host takes all count as busy.
// Programs of low priority don't, since they give way. Both are 0 if the system does not tell.
//
// Unlike host.IdleCores, this says how much more work would fit. That also counts the waits of the process's threads for each other.
func processorTimes() (busy, all float64) {
	var allowed unix.CPUSet
	fs, err := procfs.NewDefaultFS()
	if err != nil || unix.SchedGetaffinity(0, &allowed) != nil {
		return 0, 0
	}
	stat, _ := fs.Stat() // One that has failed lists no processors.
	for number, c := range stat.CPU {
		if allowed.IsSet(int(number)) {
			taken := c.User + c.System + c.IRQ + c.SoftIRQ + c.Steal
			busy, all = busy+taken, all+taken+c.Nice+c.Idle+c.Iowait
		}
	}
	return busy, all
}

// allowedProcessors returns the ID of the running kernel, which containers share, and the numbers of the processors that this process may use.
// It returns nothing if the system does not tell.
func allowedProcessors() (machine string, numbers []uint32) {
	var allowed unix.CPUSet
	boot, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	if err != nil || unix.SchedGetaffinity(0, &allowed) != nil {
		return "", nil
	}
	for number := 0; len(numbers) < allowed.Count(); number++ {
		if allowed.IsSet(number) {
			numbers = append(numbers, uint32(number))
		}
	}
	return string(boot), numbers
}
