package load

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/prometheus/procfs"
)

// Usage is a reading of some processes.
type Usage struct {
	CPU    time.Duration // user and system time so far
	Memory uint64        // resident bytes; shared pages count for each process
}

// Meter takes a reading.
type Meter func(context.Context) (Usage, error)

func (u *Usage) add(stat procfs.ProcStat) {
	u.CPU += time.Duration(stat.CPUTime() * float64(time.Second))
	u.Memory += uint64(stat.ResidentMemory())
}

// Self meters this process alone, through Linux's /proc.
func Self() Meter {
	return func(context.Context) (u Usage, err error) {
		self, err := procfs.Self()
		if err != nil {
			return u, err
		}
		stat, err := self.Stat()
		u.add(stat)
		return u, err
	}
}

// Processes meters the processes and their children, through Linux's /proc.
func Processes(pids ...int) Meter {
	return func(context.Context) (u Usage, err error) {
		all, err := procfs.AllProcs()
		if err != nil {
			return u, err
		}
		missing := slices.Clone(pids)
		for _, p := range all {
			stat, err := p.Stat()
			if err != nil || !slices.Contains(pids, stat.PID) && !slices.Contains(pids, stat.PPID) {
				continue // not ours, or it has just ended
			}
			missing = slices.DeleteFunc(missing, func(pid int) bool { return pid == stat.PID })
			stat.UTime += uint(stat.CUTime + stat.CSTime) // children that have ended
			u.add(stat)
		}
		if len(missing) > 0 {
			return u, fmt.Errorf("no process has the ID %d", missing[0])
		}
		return u, nil
	}
}

// Cost is what some processes used during a window.
type Cost struct {
	Cores  float64 `json:"cores"`
	Memory uint64  `json:"memory_bytes"` // resident at the end
}

// Measure takes readings at both ends of the window. It returns nil if either can't be had.
func (m Meter) Measure(ctx context.Context, w Window) *Cost {
	var readings [2]Usage
	var times [2]time.Time
	for i, at := range []time.Time{w.From, w.Until()} {
		var err error
		if !SleepUntil(ctx, at) {
			return nil
		}
		if readings[i], err = m(ctx); err != nil {
			return nil
		}
		times[i] = time.Now()
	}
	if readings[1].CPU < readings[0].CPU {
		return nil // a process has restarted
	}
	return &Cost{(readings[1].CPU - readings[0].CPU).Seconds() / times[1].Sub(times[0]).Seconds(), readings[1].Memory}
}
