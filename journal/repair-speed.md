# Repair beside live traffic

The figures are from three node machines of 8 cores at 20,000 commits/s. Their network ran through tunnels on the
same cores, and p99 was 20 to 40 ms without any fault. [docs/performance.md](../docs/performance.md) has the current ones.

## The design

Records are keyed by their log position, so what a replica lacks is a range of keys, and the objects that changed.
A restored disk copies only that, and a wiped one is the case where the range starts at zero. The receiver rebuilds the index.
A node's shards copy at once, from followers first.

A leader keeps only a few seconds of its log in memory. So after a long copy the replica copies
once or twice more, each time less. That needs no log on the leader to wait for it, and it ends as long as copying is faster than the load,
and the log that is kept lasts longer than rejoining takes. A scripted test broke the second by accident: its leader kept 15 to 60 ms of log, and a new replica
was behind again after every copy, for all of the test's 10 s. So from the fifth time on a leader keeps more, up to four times as much. We have not seen it with the default sizes.

## What hurt the others

We expected the bulk copy to, and meant to pace it. The p99 of each second said otherwise: it was mostly 30 to 60 ms during
the copy, and jumped in the second in which a replica *rejoined*. A plain restart did the same, and that copies nothing.

Raft was allowed 32 MiB in flight to a follower, and sent a returning one all of it at once. The leader's own task encodes those
messages, and they share its network with the appends that callers wait for. We did not separate these two causes.

| In flight | Worst second's p99, ms: restart | Restore | Wipe |
|---|--:|--:|--:|
| 32 MiB, one run | 630 | 860 | 835 |
| **4 MiB**, two runs | 49, 40 | 175, 59 | 169, 249 |

The cost is a limit of 4 MiB a round trip for one shard. With replicas 80 ms apart that comes to about 40,000 commits of 1 KiB a second. We did not measure that.

## Why a restore still took 9 to 18 s

We traced all three nodes through a restore, on one VM with one disk, and counted what the restored node wrote. It had missed about 900 MB.

| Finding | Change |
|---|---|
| It wrote 2,300 to 2,500 MB. Contents went through Pebble's memory tables, and compactions wrote them again. | Contents go into files of 16 MiB, which Pebble ingests. It writes 1,050 MB. |
| The source read each entry alone, about 9 KB, from files that were written past the page cache. Each read waited for the disk. | It reads 1 MiB ahead (`wal.Scanner`). That also reads the other shards' entries, so it costs more on a node with many replicas. |
| A copy ended with all the entries since the source's checkpoint, which went to the log in one write. The node's other replicas waited for it, and one might lead by then. The leader then sent what had come meanwhile, or the replica was behind again, and copied from the leader. | The source checkpoints first, and the copy goes in rounds, as a new replica's did: about 300, 20 and 2 MB. |

| Build | Back after, s | Worst second's p99, ms |
|---|---|---|
| Before | 7.8, 7.9 | 154, 49 |
| Rounds | 6.8, 6.7 | 59, 53 |
| And ingestion | 4.7, 4.7 | 55, 47 |
| And reading ahead | 3.1, 2.6; 8.0 while traced, on a busy host | 70, 49; 76 |
| The same, with the old files moved aside | 3.1, 3.1 | 28, 27 |

The first two rows missed about a tenth more data. The second that stayed bad was the one in which the script deleted the node's old files,
on the disk that the others sync to. Separate machines don't share that.

## What is left

- The large store, and separate machines, were not measured again. A slow network would bound the copy there.
- A copy was not paced, and a wipe's seconds reached a p99 of 64 ms. [It is now](background-work.md).
- Each shard picks its source alone, so two often pick the same node.
