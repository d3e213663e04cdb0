# Repair beside live traffic

The figures are from three node machines of 8 cores at 20,000 commits/s. Their network ran through tunnels on the
same cores, and p99 was 20 to 40 ms without any fault. [docs/performance.md](../docs/performance.md) has the current ones.

## The design

Records are keyed by their log position, so what a replica lacks is a range of keys, and the objects that changed.
A restored disk copies only that, and a wiped one is the case where the range starts at zero. The receiver rebuilds the index.
A node's shards copy at once, from followers first.

A leader keeps only a few seconds of its log in memory. So after a long copy the replica is behind again, and copies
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

## What is left

- A wiped node's copy runs at full speed, and on that network the others' p99 was over 50 ms for most of it. On loopback, a copy
  of 50 million records at 186 MB/s kept it at about 23 ms. Pacing would trade one goal for the other; we did not build it.
- The 175 ms came in the second in which the restored node got its leadership back.
- Each shard picks its source alone, so two often pick the same node. The slowest restore, 13 s, spent 8 of them on two copies from one source.
