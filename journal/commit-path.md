# Tuning the commit path

All figures are from a 32-core EPYC VM, with servers on 12 cores. The same build varied by 20% from run to run, and most
rows are one or two short runs, so only large differences mean anything.

## What helped

| Change | How we knew | Effect |
|---|---|---|
| Contents in segments; fewer rows | [contents-in-segments.md](contents-in-segments.md), [checkpoints.md](checkpoints.md) | 130 to about 64 µs a commit |
| No allocation to decode a commit; a call wakes its replica only if that can propose; no append just to tell of the commit index; entries are not copied out of their frames | Profile | Three alternating runs: 121 / 96 / 89 to 87 / 83 / 84 µs |
| Fewer, busier connections in the load | Reading frames was 10 µs a request, nearly all system calls and wake-ups | 64 clients: 110 µs. 8 clients: 64 µs. With 3, the load's own locks held it to 83,000/s. |
| A writer yields once before it writes, so that more frames join | The same | 138,000 to 151,000/s in one run each; later runs could not tell the two apart. Raft and anchor connections don't yield. |
| ChaCha20-Poly1305 in place of AES-GCM for sealing | Each key is used once, and AES-GCM allocates 1.3 KB of tables for it | Sealing 3.1 to 2.8 µs, and 6.2 to 2.4 KB of garbage; opening 2.2 to 2.0 µs, and 3.3 to 0.8 KB |

## What didn't

| Guess | Result |
|---|---|
| Huge pages for the heap | 138,000/s without, 132,000 with. Removed. |
| One uncommitted entry for each shard in place of two, for larger batches | The same CPU a commit, and p50 15 to 17 ms against 13 at 160,000/s |
| 4 or 5 threads for each node in place of 12 | 6 to 8% less CPU a commit, and no more commits. It only matters when nodes share cores. |
| One thread for an anchor, which does one thing at a time | Its replies then waited behind its next fsync. With three, p50 at 100,000/s is 4.3 ms against 4.6 to 4.7, in three runs of three. |
| `GOGC=300` in the nodes | The same tail, at twice the memory |

## The tail was the load's

At 160,000/s, p99 was about 20 ms in most tenths of a second, and over 100 in a few. We first blamed checkpoints and the disk, and timed
both: the slowest write took 17 ms. The spikes lined up with garbage collections in the *load's* process, which stall thousands of
calls that in a real fleet would each have a machine.

- Starting collections early, so that calls need not help, changed nothing: each goroutine's first allocation in a cycle helps anyway.
- Four load processes in place of one were no better.
- More room between collections, reusing the workers that ran last, and 4,096 calls in flight in place of 8,192 brought p99 from 65–90 ms to 44.

What is left is a spike after each rotation, when every object's first commit fetches keys. Announcing two generations ahead would remove it,
but a leaked key would then be good for three periods, and a real fleet, idle between rotations, would gain nothing. We left it.

## The first profile

One node at 150,000/s, by `perf`: reading requests 14%, checking seals 11%, applying 13%, sending 10%, receiving entries 4%, the log 7%, Pebble 10%,
proposing 3%, signing 3%, and 17% in the scheduler, waking and parking threads. No item is large. The cost falls as batches grow:
about 350 µs a commit at 20,000/s, 58 at 160,000, and 41 to 48 at saturation.

## A second pass: waiting for memory

A flat profile looked like the end. Then we timed a cache line's trip between two cores of this VM: 170 ns, for every pair. So what a step costs is mostly
the lines that it is the first to touch, and 100-byte contents saturated only a quarter higher than 1 KiB. The figures are µs a commit over all three nodes,
from profiles on 8 cores of a busy machine.

| Change | Before | After |
|---|--:|--:|
| A commit is decoded into one allocation, and admitted into another | Admitting 6.5, decoding 1.1 | With the next row: 4.1, 0.4 |
| The salt is HKDF-Extract with the secret as input, not an HMAC keyed by the secret, so its HMAC is set up once | 0.8 to 1.5 | 0.3 |
| An entry lists its requests' sizes first, and a replica touches all headers and objects before it decides, so those waits overlap | Finding the object 1.7 | 0.3, and 0.9 for the touching |
| The leader's checksum of each request travels in the entry, so a checkpoint doesn't read the contents again | 0.5 | 0 |
| A large checkpoint's records go to Pebble as a finished file | A fifth of a node's CPU in the store | A seventh |
| IDs are filed in bulk | 0.8 to 1.0 | Not profiled again |

| Change | Effect |
|---|---|
| An entry of 192 KiB is proposed at once, however many wait | Saturated on 12 cores: 173,000 and 191,000/s before, 188,000 and 200,000 after |
| Memory keeps the last 96 MiB of the log, not that much before each checkpoint | A node's live heap: 380 to 240 MB |
| Nodes that share a host divide its cores | With 5 threads in place of 12: 7 to 9% less CPU a commit, in four pairs of runs |
| After a heavy write, the log waits for its anchors before the next | Saturated: 5% less CPU a commit, and higher in six pairs of six. For light writes too, it added 0.5 ms at 20,000/s, so those don't wait. |

What didn't help:

| Guess | Result |
|---|---|
| Profile-guided optimization | Within the noise, and a slower build |
| Proposing on a grid of 1, 2 or 3 ms, or one fsync a millisecond, to cut the 290 µs a commit at 20,000/s | At best 223 µs, for a p50 of 4.4 ms in place of 2.8 |
| CUBIC in place of BBR on loopback | No difference |

## The disk, and huge pages

On a quiet machine, with 12 cores, all that had moved saturation only from 205,000 to 236,000/s, and a third of the cores were idle. With the data on tmpfs it was 331,000.
`fio` wrote 1.9 GB/s to the same disk, and we got 1.2.

We suspected the anchors' flushes, Pebble's files and the discards after its compactions. Moving the stores and the anchors to tmpfs gave only 265,000/s. A trace of the block layer
showed a device that was never idle, and spent two thirds of its time on the log's own large writes, at 1.5 GB/s.

Those came from a buffer of scattered 4 KiB pages, so each megabyte was 256 pieces for the host to gather. From huge pages, saturation went from 228,000/s to 323,000 and 284,000,
in alternating runs, and a write with its fsync from 13 to 5.5 ms. We had tried huge pages before, for the whole heap, seen nothing, and crossed them off. The processors were the limit then.

Copied contents and records now go to Pebble as finished files, synced as they are written. Through a batch, each checkpoint at a light load allocated up to 64 MB at once.
For 15,000 clients at 10,000/s, the servers' memory fell from 3.2 to 1.9 GB, and p99 from 15 to 11 ms (one run each; 18 ms without the syncing).

**A wrong guess about the load.** Twice as many calls in flight raised saturation, so we made 8,192 the default. Then 180,000/s missed its p99 twice (52 and 59 ms), and 200,000/s gave 59, 50 and 59.
With 4,096 they gave 36, 46 and 37, and with 8 clients in place of 12, 200,000/s gave 30, 33 and 35. We think that each stall starts thousands of goroutines, whose stacks then have to grow. So it is 4,096 again.

**What is left.** With 8,192 in flight at 240,000/s, p50 is 12 to 16 ms, and p99 52 to 77. The worst tenths of a second follow the load's own garbage collections: with a heap so large that it makes none,
p99 was 42 and 48. On tmpfs too it was 32. `GOGC=300` in the nodes, 4 or 12 threads for each, four load processes and never shrinking stacks changed nothing that we could see.
Long runs fell to half their rate after some 17 GB. That is the disk: `fio` alone gets 1.4 to 2.0 GB/s for 23 GB, and then 510 MB/s.

## A third pass: the client, and what a few percent are worth

With 12 cores for the load, the client was the limit: about 60 µs a commit, of which we put 12 down to computing. Merely reading an object's heads cost 0.6 µs, and a call was woken three times,
each time on another core. Now the state directory's writer sends the request while its caller sleeps, and the transaction is encoded once, from scratch space, for both the disk and the wire.
The load went from 74 and 68 µs a commit to 62 and 64 in turns, and from 67 and 67 to 66 and 61 side by side. We had hoped for a quarter.
A review found that the longer sleep passed for a stall of the process, and delayed failover by 130 ms.

This VM was slower than the last, and changed speed by a fifth within minutes. Runs in turns showed 10% gains for `GOGC=300` and for fewer threads, and ten minutes later showed losses.
So we ran **both builds at once**, each on 6 cores with its own load, and then swapped the cores. Two copies of one build then agree within 1 to 3%. Saturated:

| Change | Commits/s, in each pair | Kept |
|---|---|---|
| Socket calls that Go's scheduler isn't told of (`34431d8`) | +1%, +1%. At 20,000/s, 1 to 2% less CPU. | No: 70 lines with `unsafe` |
| Checkpoints of 512 MiB in place of 192 | 0%, +10%, with two thirds more memory | No |
| `GOGC=300` | −2%, −5% | No |
| 2 threads for each node in place of 3 | −9%, −8% | No |
| Heads sorted before they go to Pebble | +2%, −2% | No |
| A table's records in pages, a log buffer that is set up once, and separate buffers for requests | +2, −3, 0, 0, 0, −1%. p99 was lower in all six, by 0 to 13%. | Yes |
| All of the first and the last two, with later compactions, fewer small files, and a memo of the last object | +15%, +3%, +3%, +3% | |

In turns, huge pages for either heap, pinning each node to its own four cores, and one log write every 5 or 8 ms showed nothing either.

**Where the time goes.** At 190,000/s the servers use 10 of their 12 cores, and a third of that is in the kernel. Of the whole: TLS and sockets 19%, checking seals 13%, applying 14%, Pebble 16%,
scheduling 11%, the log 4%, signing 3%, proposing 3%, collecting garbage 3%, anchors 3%. The stalls in a trace were threads that waited 10 ms for a core, most often during a collection.
The disk was 92% busy, and only a quarter of that was for the log's bytes. The rest was 8,800 flushes and small writes a second, at 70 µs each, which this device does one at a time.

The one large item that the design doesn't require is writing heads at every checkpoint. They could be rebuilt from records, but transfers, listings and collection all read them. We did not build that.

## Twice the peer, and why we don't claim it

On a VM that happened to be fast, the unchanged code met the goal: 254,000/s against 118,000, by the usual search. It saturated at 340,000 to 360,000/s, for 27 µs a commit.

But PostgreSQL's misses looked odd. At 127,000/s its p50 was 3 ms and its p99 163, it used half of its cores, and it fell short of the offered rate, as if it stalled at the very end.
By our arithmetic, a run at that rate just reaches the 3 GB of log at which it starts a checkpoint, though its settings said that none would. We gave it more.

| PostgreSQL, saturated | 4 GB of buffers, 6 GB of log | 4 and 24 | 8 and 24 |
|---|--:|--:|--:|
| The fast VM; other work disturbed the last two | 154,000, 154,000 | 133,000 | 182,000 |
| A slower VM, in turns | 57,000, 125,000, 128,000 | | 126,000, 126,000, 125,000 |

So we never proved the cause, and the limits matter only where it is fast enough to reach them. We kept the larger settings. By the time that the machine was quiet again it had lost a third of its speed,
and the search gave 200,000 against 106,000. We did not repeat it to get a better ratio.

Ledgerlock gains more from a fast machine than PostgreSQL does: saturated, it fell from 340,000 to 228,000/s, and PostgreSQL from 182,000 to 138,000.

We looked once more for a limit other than the processors, on a slower VM. These are the two runs of six that its host left alone, 6 s each.

| Saturated | Thousands/s | p99, ms |
|---|--:|--:|
| As shipped | 207, 205 | 49, 47 |
| The data on tmpfs | 231, 238 | 46, 45 |
| 12,288 calls in flight | 242, 247 | 115, 106 |
| Both | 240, 267 | 129, 105 |
| Six shards | 175, 202 | 51, 45 |

None is free. Turning the load's garbage collections off changed nothing at saturation either, though at 60,000/s on one VM it took p99 from 62–82 ms to 18.
By the profile, fewer copies of entries, heads that are rebuilt from records, and a log entry that doesn't name the same head twice would save about a tenth together. We built none of them.
