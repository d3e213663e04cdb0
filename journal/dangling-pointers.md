# Segments that went while heads pointed into them

## The problem

A store leaves contents in the log's segments, and pins those. A sweep copies out what must stay, and releases the pins.
An audit of the store found that a replica could delete a segment that still held a head. We then read every path that drops a row or a segment,
asking what else could still point to it, and found a second way.

| Way | What happened | Fix |
|---|---|---|
| A release that waits for a snapshot | A sweep released the log's current segment while a backup or a repair was reading. The next checkpoint pinned it again. The log keeps one pin for each shard, so the late release removed the new pin. | A release skips a segment that the store has pinned since. |
| A child that copies its parent late | An empty store takes over its source's swept position. A parent sweeps on after a split, so the child took its own next entries for swept. It never copied their contents out, and released their segments. It needs no snapshot, only a retention and a child that copies after the split. | The position is capped at the entry where the copy ends. |

Stores of the first release may be in the second state now. So a sweep copies out every pointer before its range too, and deletes them all.
That makes the rule local: a segment is released in the same batch that deletes every pointer up to it.

A release also used to wait for the next sweep that had work, which on an idle shard may never come. It is now tried at each step of collection.

We found nothing wrong in readers (a release waits for those under way), mending (it only removes pointers), history (it stays behind the sweep), seeds, or copies from several sources.

## Options for the first

| Option | |
|---|---|
| Count pins in the log | Every caller would have to pair them, and a damaged store pins everything at once. Not built. |
| Never release the current segment | The store would have to ask the log which that is, and an idle node would keep it for good. Not built. |
| **Compare with the store's own pins at the release** | Chosen. Those pins are the truth, and it is one condition. |

## Why the checks missed it

The simulator had retentions, dense segments and copies, but drew them independently, and its copies took milliseconds.
Worse, a replica that misses a segment is mended by its peers, so the history stayed right and the checker had nothing to say.

It now fails a run as soon as a node with an undamaged disk opens a segment that is not there. Reaching the first fault took three tries:

| Workload, with the fault in the code | Runs that failed |
|---|--:|
| A short retention, and copies that stay open at random times | 0 of about 35 |
| And a writer that pauses for a retention, and then fills a segment | 1 of 60, and 0 of 60 once collection no longer waited for checkpoints |
| **One admin who bursts, holds copies open over a sweep, writes once more, and closes them** | 6 of 40 |

We had expected the right ingredients to be enough. But four events must fall in order within one segment's life, so they have to be aimed.
