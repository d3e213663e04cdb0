# Where the slowest commits wait

## The method

A throwaway build wrote a line for every sync, anchor round, checkpoint, rotation and garbage collection, for every turn of a loop or of Raft over 4 ms, and for one call in 64.
For each kind of event we then compared how often it overlapped the slowest 1% of calls, and how often any call. Servers had 12 cores of a quiet 32-core VM. Each column is one run of 7 or 8 s.

| Overlaps, in % of the slowest calls / of all | 200,000/s, 3 ms rounds | 220,000/s, 3 ms rounds | A fleet at 20,000/s |
|---|--:|--:|--:|
| p50; p99, ms | 14; 32 | 16; 47 | 6.1; 15 |
| A loop's round of reading took over 5 ms | 88 / 13 | 100 / 33 | 0 / 0 |
| A turn of Raft took over 4 ms | 38 / 7 | 85 / 23 | 0 / 0 |
| A slow sync | 29 / 10 | 80 / 19 | 28 / 1 |
| A slow anchor round | 37 / 7 | 15 / 13 | 44 / 1 |
| A rotation | 32 / 1 | 0 / 3 | 20 / 1 |
| A checkpoint | 85 / 74 | 37 / 88 | 28 / 7 |
| A server's garbage collection | 25 / 28 | 22 / 33 | 64 / 42 |

Near the peak no one stage stalls. They all slow down together, which we read as moments without a free core: three quarters of the cores are busy on average.
In a fleet at a light load there are three causes of about equal weight: checkpoints, which share the disk with the logs and anchors; the notices of a rotation; and collections.
Seconds without any of them have a p99 of 9 to 11 ms. So the goal of 10 ms needs all three gone, and a shorter path as well.

## What we tried on the heap

| Change | 200,000 to 250,000/s: µs a commit; p99, ms | A fleet at 100,000/s | Outcome |
|---|--:|--:|---|
| None | 36 to 39; 32 to 65 | 84; 58 | |
| The heap touched beforehand, and almost no collections | 38 to 41; 33 to 58 | 86; 71 | No gain. At 20,000/s, with huge pages too, the fleet's p99 stayed at 16 ms. |
| Huge pages for the heap, by `madvise` | 34 to 35; 43 and 57, against 56 and 65 | 79, 82; 49, 47 | Rejected, see below |
| The same, with `GOGC=300` | | 78; 41 | Rejected. It doubles the memory of a connection, which has a goal too. |

Huge pages gain about 5%. But on a VM that gives its free memory back to its host, the first touch of one is very slow: there p99 was 380 and 510 ms, against 34 and 59 without, all of it in the first two seconds of the burst.
A default must suit both kinds of machine, so that choice stays with the operator's `transparent_hugepage` setting.

The same effect spoils the first run on a new VM, with any page size. At 200,000/s it had p99 450 ms for two seconds, where the next runs had 32 and 37.

**Reusing the entries' memory** was the last step towards a path without garbage. The second row bounds what it could gain, which is nothing that we can measure.
Raft's own copy of a proposal would stay, and send queues, transfers and readers would each need a count of references, in which one mistake corrupts a replica. We did not build it.
