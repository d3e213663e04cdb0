# One state machine for a write, and a pipeline

**The problem.** A commit cost the client about 60 µs of CPU over few connections, and 424 µs in a fleet, so the load filled its cores before the servers did.
Each call had a goroutine, a channel and a timer, and each client of a fleet locked, opened, read and closed its own intent log for every commit.
A throwaway client with none of that took 17 µs.

**Options.**

| Option | Why not |
|---|---|
| A second, asynchronous client for the load | It would be a second copy of "synced before sent" and "unknown until proven", and would measure what users don't run. |
| The sequential code in coroutines (`iter.Pull`) | The smallest change, but it keeps a stack for each call, which the collector must scan. |
| A fast path that falls back to the blocking call at the first surprise | Every call in flight would start a goroutine as soon as replies took 150 ms, which is when the client can least afford it. |
| The caller's goroutine drives the pipeline, with `Poll` | It saves one hand-over. But a gateway that waits for its own input would stop failing over, and stop reporting verdicts. |
| **Steps that return actions, under one driver** | Chosen |

**The design.** `attempts.go` holds the rules, as steps with no I/O. `driver.go` carries out their actions, and never waits: it returns how long its owner may sleep.
`link.Call` and `intent.Saving` work the same way. A blocking call is a loop of four lines around the driver, and a pipeline is the same loop around many.
So pings, failover, back-off and key refresh are the same code in both. What is rare (closing an ID, presenting evidence, a caller's own store) still runs the sequential code, in a goroutine.

A pipeline has no timers. It looks at all its writes when the first is due, and at least every 50 ms, which is also how it notices a context's end.
The caller seals, the state directory's writer syncs and sends, and the pipeline's goroutine verifies. A full pipeline holds its caller back, so a callback must not start a write.
We found no way to allow that which keeps the bound, since a pipeline can't tell its callback from another caller.

**What each change gained.** The machine was shared, with a load average of 30 to 130 on 32 cores, and each figure is one run of 4 or 5 s. Differences under 10% are noise.

| Client µs a commit | 100,000/s, 24 connections, 6 cores | Fleet of 15,000, 6 cores |
|---|--:|--:|
| Before | 59 | 196 at 20,000/s |
| Blocking calls on the new driver | 51 | |
| The pipeline, and one intent log for a fleet's process | 47 | 120 at 30,000/s |
| With a write's memory reused, and the load's heap on huge pages | 35 to 45, in seven runs | 140 at 20,000/s; 139 and 154 at 30,000/s |
| The same with 6 connections | 37 | |
| The same on one core, at 30,000/s | 27 | |

Saturated on three cores, with a load average near 200, a fleet of 15,000 offered 35,200 commits a second at 82 µs each, against 6,400 before.
Over 24 connections it was 63,200 at 43 µs, against 61,300 at 49. There one goroutine started all the writes, and was the limit; three cores now get two.

The goals were 25 µs and 100. We never measured 25, and measured under 100 only at saturation. An idle blocking commit is no slower: a `Put` took 1.30 to 1.48 ms, against 1.42 to 1.74 with the first release's library, in turns on one server build.

**A wrong guess.** We expected the goroutines to be most of the cost. Without them the profile is flat, and led by cache misses: the first read of one cold field took 0.4 to 0.6 µs
on that machine. The same code costs 27 µs on one core, and about 41 when it is spread thinly over six. The hashing and encryption are about 5.
Reusing a write's memory cut the garbage to about 3 KB a commit, but gave little time back, since a buffer is cold again after a round trip of 12 ms.
Most of what is still allocated is the reply, which the verdict keeps as its proof.

**A stall that passed for the servers'.** Rewriting a busy client's log held up all its commits for 13 to 36 ms, about once in 40,000.
That copied 4 MB of heads, and freed 50 MB of old log. Both now happen beside the writer, which waits only for the intents to be copied (`internal/client/intent/rewrite.go`).
The load also collects its garbage after its setup, so that a fleet's run starts with the whole heap to spare.

**Tried, and dropped.** Gathering intents for 2 ms in place of 1 at a high load saved nothing that could be measured.

**Not done.** Rollouts still use blocking calls. Half of their calls are look-ups, which have no pipelined form, and the rest would gain about 7 µs an object.
A fleet's clients still have a reading goroutine each. The scheduler was a tenth of that load's time, and the sockets' system calls a fifth.

**Reads.** `Head` and `Get` were blocking calls, so 16,384 in flight were as many stacks for the collector to scan. They are now steps of the same state machine (`reading.go`), with or without a pipeline, and reuse their requests.
At 170,000 reads a second, with five cores for the servers and seven for the load, p99 was 223 ms with blocking calls and 23 ms through pipelines, in one run each on a shared machine.
With [reads that write nothing](reads-without-writes.md) it is 10 ms. That rate is 400,000 a second for twelve cores. The seven saturated at 334,000, which is 20 µs a read. We had meant to reuse the replies too, but allocation was 5% of that profile, so we left them.

## Late callbacks on a starved machine

With four clusters and their clients on four cores, the independent record saw a callback come up to 3.2 s after its context had ended. The previous release's library was late too.
We suspected a missed wake-up, and found none. A full pipeline of 4,096 writes was cancelled nine times, on real nodes that had no quorum, were silent or were down. Its last callback returned after 15 to 56 ms, on a busy machine.
One goroutine verifies every reply and runs every callback, so an ended write waits for up to two batches of that work. We take the delay for that goroutine's lack of processor time, and changed nothing.
