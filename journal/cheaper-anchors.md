# Writing to a majority of anchors, and an anchor as one loop

## The problem

At 60,000 commits/s, three anchors used 1.3 to 1.4 cores, a quarter of all the servers' time, to store a few hundred bytes about 4,000 times a second.
In a profile of them, saving was under a third. A quarter was Go's monitor thread, a fifth the scheduler, and the rest reading and replying from other goroutines.

All figures are from a 32-core VM that was shared with builds and tests, with three nodes and three anchors on 8 cores and one ext4 disk without a journal.
Runs were 5 to 7 s. Processor time is from `schedstat`, for all three anchors. Only large differences mean anything.

## What each change gained

| Build | Commits/s | Anchors' cores | Context switches a second |
|---|--:|--:|--:|
| Before | 60,000 | 1.27, 1.43 | 32,000, 34,000 |
| A majority, and one event loop that sleeps in Go's scheduler | 60,000 | 0.91 | 21,000 |
| The loop waits in `epoll_wait` itself for up to 5 ms | 60,000 | 0.81, 0.82 | 18,000, 17,000 |
| The same | 80,000 | 0.55, 0.51 | 13,000, 13,000 |
| It also yields every 4 ms | 80,000 | 0.38, 0.38 | 7,100, 7,300 |
| Before, and all of it, saturated and under `perf` | 134,000 and 153,000 | 1.39 and 0.66 | 26,000 and 8,500 |

The nodes write less often at a higher rate, so compare only rows of one rate. We did not measure the majority apart from the loop. By count, it saves a third of the writes in a set of three, and two fifths in a set of five.

**The yield was a surprise.** We expected that a loop which never leaves its thread would let Go's monitor thread sleep. It still took a third of the anchor's time.
That thread takes the processor from any goroutine that has not been rescheduled for 10 ms, even one in a system call, and then polls every 20 µs for a while. A yield now and then prevents that.

## Choosing the majority

`anchor/spares.go` decides only when an anchor is sent a record. What counts as anchored, and the rounds of claims, are unchanged, and so are the messages.

- **By measured delay, not by a fixed order.** Writing to all gave a node its quickest majority for free, and anchors may be in other zones. A write that is under way counts as at least as slow as it has been so far,
  so a paused anchor loses its place with the next record. A spare must be a third quicker to take a place, since nodes that stay with the same anchors share their fsyncs.
- **A spare gets a record every 100 ms,** not every second. That keeps its delay known, and makes a quiet node write to all. The price is that a spare may be that much behind when its node dies.
  The protocol always allowed for an anchor that lags. Beyond the budget, that spare can't expose the loss of those last records.
- **The hedge has no timer for each record.** One task wakes once in each hedge wait while records flow. A timer for each would cost a wake-up, which is what we were removing.
- We weighed sparing anchors only while the node's pace is above zero. But a large cluster's nodes are each lightly loaded, and their shared anchors are not.

An idle commit's p50, in six pairs of 400 commits, was 3.47, 3.94, 3.60, 3.75, 4.21 and 3.80 ms before, and 4.10, 3.58, 3.39, 3.61, 3.79 and 3.95 after.
At 20,000/s, pausing each anchor in turn for a second gave a p99 of 15 ms and a worst commit of 28, against 18 and 26 with no fault (one run each).

## What didn't help

| Guess | Result |
|---|---|
| Paced rounds of 1.5 ms in the anchor, so that more nodes share an fsync | Three nodes: 0.40 and 0.41 cores against 0.38 and 0.38. Twelve nodes: 341 and 337 µs a commit for all servers, against 333 and 329. A round of 1 ms gave 0.72 against 0.81 once, before the yield. Requests that arrive during an fsync already share the next. |
| `O_DIRECT` for an anchor's files, with or without `O_DSYNC` | In a loop of 200 writes: 98 to 168 µs of processor time each, against 86 and 112 through the page cache |
| Waiting 10 ms in the poller in place of 5 | 0.37 cores against 0.38 |

## What is left

Half of an anchor's time is `fdatasync`. On this file system that is three waits: for the data, for the inode, whose time has changed, and for the flush.
Decoding records and encoding the state are a few percent, so we left their garbage alone.
