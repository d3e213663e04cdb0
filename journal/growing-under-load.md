# Growing under load

**While three nodes grow to nine at 20,000 commits/s, the worst second now has a p99 of 20 to 23 ms. In 0.6 it had 103 to 134.** The price is time: the cluster is balanced after 35 to 41 s, in place of 24 to 34.

## The problem

Growing is no fault, so the brief's 50 ms hold. [0.6 missed that](figures-of-0.6.md) in up to six seconds of a run, and nobody had traced them.

## The method

A [trial build](growing-under-load.patch) noted each call that spent over 30 ms in a node, and each split, handover, change of members, copy, checkpoint, deletion, slow sync and late wake-up.
The runs are `FILL_S=10 FILL_RATE=40000 benchmarks/grow.sh 20000`, on quiet machines with a real disk. All servers shared 12 cores and that disk. No answer was wrong.

| Event | The slowest call, before | Cause |
|---|--:|---|
| **The last step of a split** | 106 to 205 ms | See below. Every second with a p99 over 50 ms had one. |
| A moved replica's files are deleted | 44 to 50 ms, for 0.3 s | Every sync on the disk waited for the segment that was being deleted. The replica's next checkpoint waited for all of them. |
| A handover | 32 to 45 ms | It takes five writes in a row, and each waited for its round. |
| Nine copies at once | 30 to 46 ms | They took the spare cores, so the rounds grew. |
| A change of members, a store that opens, clients that move | Under 30 ms | |

## The last step of a split

A split's range serves nobody from its entry in the parent's log until the new shard leads. Times are in ms.

| Phase | Before | Now | The least | What changed |
|---|--:|--:|--:|---|
| A round that was under way ends, and the parent's checkpoint | 18 to 88 | 1 to 3 | 0 | The split waits until all replicas are between rounds. The cut needs the checkpoint's rows, but not its flush. |
| The copy, and the child's flush | 30 to 60 | 25 to 35 | About 1 | Only the heads that have changed are read. |
| The election | 22 to 60 | 8 to 19 | About 2 | A replica keeps a pre-vote that comes before it has joined, so nobody waits for a tick. Votes wait for no round. |
| The waiting calls commit | 10 to 30 | 8 to 19 | About 1 | |
| **The slowest call** | **106 to 205** | **42 to 69** | About 4 | |

The least counts one write of 0.7 ms for the rows, three for the election and one for the calls.

The simulator showed a wait that this load hides. Followers heard that the split was committed only with the next entry or heartbeat, so where the busy objects were all in the new range, a call took up to 78 ms.
The leader now tells them at once while a split is near.

## What each step gained

Each figure is the worst second's p99 of one run, in ms. The first two rows took turns with the build beside them.

| Build | Runs | Beside it |
|---|---|---|
| The split between rounds, no wait for the parent's flush, the changed heads, and the kept pre-vote | 56, 67, 93 | Without: 136, 167, and 33 in a run that ended before its splits did |
| And votes without rounds, paced deletion, and no upkeep just before a split | 47, 36, 69 | 0.6: 134, 103, 133 |
| **And a third of the hashes split at a time** | **22, 23, 20** | |

The changes within a row were not timed apart. The last row also has the fewer threads that nodes on one host now run, so not all of its gain is this rule's. Its first run was balanced only a second after the load had ended, and may have missed the last split.
In simulated time, where a flush is free, the slowest call of the growth went from 40 to 44 ms to under 18 (`scenario/growth_test.go`). The list of changed heads gains little with 20,000 in a shard. It keeps the step from growing with their number, which we did not time.

**Splits that begin together end together.** All three ended within 1.1 s, each slowed by the others' copies, and each kept a sixth of the callers waiting. One at a time, under 1% of a second's calls take over 50 ms.
So the planner splits at most a third of the hashes at once, and splitting takes up to three times as long.

## Not built

| Option | Why not |
|---|---|
| The child joins before its rows are durable | It would gain about 25 ms. But after a power cut no replica might have the store that its log follows, and every repair and salvage would have to know that state. |
| A flush syncs its tables side by side | Pebble syncs each in turn, and a failure that is reported later could be taken for another flush's. |
| Rounds that begin by the clock, so that the last is short | The nodes' clocks need not agree that well. |

## What stands in the way

- **Single calls still take 60 to 70 ms at a split.** The child's flush is half of that: it syncs a table for each kind of row, the directory and two manifests, one after another. A cluster with one shard has half of its callers in the range, and was not measured.
- **A removal changes the ticket keys.** In the simulator, a client then asked its profile's first node for a new ticket, though that was the removed one, and waited 300 ms if ICMP's refusal was lost.
- **A fleet's commit at 20,000/s** took 322, 338 and 323 µs, beside 0.6's 374, 371 and 360, in turns. That gain is not this work's, and 0.5's 295 is still missed.
- The slow first seconds of a higher rate, and the tail on separate machines, were not traced here.

## A follower that had to copy

The new timing showed an old gap, at 6 of 20 runs of `scenario.TestANodeThatIsPausedUnderLoadStaysInItsGroup`, before and after. A preferred leader got its group back while a paused follower lacked entries
whose segment it had already deleted. It now keeps the segments of the entries in its memory, for up to a minute after it returns. Any other successor still has that gap, which costs a copy and nothing else.
