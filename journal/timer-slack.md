# More timer slack for a server's threads

## The problem

Go's monitor thread sleeps for 20 µs at a time whenever a process has just woken from idleness or lost a processor to a system call. A node does both in every round.
A worker that wants to steal a goroutine sleeps for 3 µs first. On a virtual machine each such sleep costs two exits to the host.
The monitor alone had 3 to 5% of the samples in a fleet's profile. That overstates it, since `perf` makes each switch of a thread that it follows dearer.

## The options

Linux may end a sleep late by the thread's timer slack, which is 50 µs by default. Go has no setting for any of this.

| Option | Outcome |
|---|---|
| Set the monitor thread's slack through `/proc` | It needs `CAP_SYS_NICE`, which the shipped unit does not give, and a guess at which thread is the monitor. |
| `syscall.AllThreadsSyscall` | It refuses to work in a build with cgo, which is what `go install` makes. |
| `TimerSlackNSec` in the unit | It does nothing for containers. |
| Make every system call a raw one, so that nothing wakes the monitor | Not built. A raw sync on a stalled disk would stop the whole process at its next collection. |
| **Set the slack, and execute the program again** | Chosen. Threads inherit the slack, the process keeps its ID, and it needs no privilege. |

## The measurements

A trial build changed the slack of running servers every 250 ms, in random order, so all settings met the same noise. Three nodes had four cores of a busy machine, data on tmpfs and rounds of 5 ms. They served 6,000 clients at 15,000/s.

| Slack | Server µs a commit, median of 40 periods |
|---|--:|
| 50 µs | 131 |
| 1 ms, the monitor alone | 116 |
| 200 µs, all threads | 125 |
| **500 µs, all threads** | 114 |
| 1 ms, all threads | 107 |

Some of the gain in the last rows is from rounds that end later. Then on a quiet machine, with 12 cores, in phases of 2 or 3 s:

| | 50 µs | 500 µs | 1 ms |
|---|--:|--:|--:|
| A fleet at 20,000/s: µs a commit; p50, ms | 351; 6.0 | 320; 6.2 | 309; 7.0 |
| 150/s: ms of CPU a commit; p50, ms | 7.5, 7.3; 3.6, 3.9 | 5.4, 5.9; 3.5, 3.6 | |
| A fleet at 100,000/s, switched every 250 ms: mean µs a commit | 87 | 86 | |

So 500 µs saves a tenth at a light load and a quarter near idleness. It saves nothing at the peak, where the process is never idle. We had hoped for 3 µs there.
1 ms shows in the median, presumably because a ready goroutine waits that long to be stolen.

An operator who has set another slack keeps it.
