# A client with thousands of calls under way

Figures are from 8 cores for the servers and 10 for the load, on a VM whose other cores were busy. Repeats differed by up to 20%, and each figure is one run of 6 to 15 s.

**Problem.** Two `Client`s could carry only 100,000 commits/s between them, where sixteen carried 161,000. And the load took 63 µs of CPU a commit,
more than all the servers. A rollout is one client, so this was no artefact of the benchmark.

**How we knew.** A commit took about 16 locks on 4 mutexes, with map look-ups and a 1.3 KB copy inside some of them. Go's mutex doesn't spin while other goroutines
are waiting to run, so each collision put a call at the back of a long queue. Apart from that, 17 of the 63 µs were system calls: nearly one `write` to the disk,
and one to a socket, for each commit.

| Change | Effect |
|---|---|
| Each object's heads get their own lock, and a session holds on to them. The writer encodes intents outside the lock. A call that has its answer leaves without a lock. | With the next row: two clients, 100,000 to 177,000/s. One client carries 180,000. |
| With 16 calls under way, a client writes to its disk, and to each connection, once a millisecond | The load's CPU at 130,000/s: 63 to 49 µs a commit. Socket writes fell from 10.7 to 5.5. |
| One map of objects in place of two concurrent ones, and hints with no pointers | A garbage collection's marking: 135 to 270 ms of CPU before, 95 to 230 after |

**The timer.** We had a rule of batching only by what is waiting. That works when a write is slow, as an fsync is. A write to a socket or to tmpfs takes 5 to 10 µs,
so nothing gathers behind it until the processors are full. A client with fewer than 16 calls under way still never waits.

**What failed.** The first version unlocked by hand, to save a deferred call. The simulator kills a task in the middle of a wait, the lock stayed held, and seeds hung.

**Not tried.** Each call still sleeps twice, for its intent and for its answer. Having the directory's writer send the request would save one wake-up, which we put at 5 µs.
But a caller's own intent store would need the old path too.

**What is left.** Every spike over 40 ms in one run at 140,000/s was a collection in the load, each 2.7 s. Each goroutine that allocates during one must first scan 64 KB,
so with thousands of them the whole process stops for the 15 to 30 ms of marking.
