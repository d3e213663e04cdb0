# Reads that write nothing

## The problem

A read waited for a new log entry, because heartbeats are not enough: a superseded clone still answers them. Under commits that is free, since reads share the commits' entries.
But a real fleet is quiet, and mostly reads. Each round of reads then cost three fsyncs and up to nine more on anchors. At 3,000 reads a second, that was about 20,000 writes a second to the disk.

## Options

| Option | Outcome |
|---|---|
| A leader's lease | Not built. It rests on clocks, and a paused leader would answer from the past. |
| Raft's ReadIndex as it is | Unsafe. A follower's clone can elect another leader while the original goes on vouching for the old one. Built, to see the tests fail. |
| Write the entry, but don't sync it | Not built. The anchors' write is what exposes a clone, and that must follow the sync. |
| **ReadIndex, and each member that counts asks its anchors** | Chosen |

## Why it is safe

An entry proves two things: a majority was still in the leader's term after the read arrived, and none of that majority had been superseded. The heartbeats prove the first.
A confirmation proves the second, by the very check that an anchor makes on a record, and it too goes only to boots that answered a sufficient round (`internal/server/anchor/confirm.go`).
If another leader had committed anything, one member of this majority would have voted for it, in this process or in a later incarnation. The first would refuse the heartbeat, and the second would have fenced the confirmation.

A follower of the first release answers heartbeats at once. So reads take entries until feature level 1 is in use. A new cluster uses it from the start, and an upgraded one from the first command that needs it.
Only reads of objects go this way. The status, listings and a watch's confirmations still commit an entry, since they are meant to show that the shard can.

## What it gains

Head reads with no commits, for 4 s, on six cores and one ext4 disk. The machine was shared, and each cell is one run of the prototype.
Disk writes include about 3,000 for the set-up.

| Reads a second | p50, ms | p99, ms | Disk writes | Servers' cores |
|--:|--:|--:|--:|--:|
| 100 | 4.5 to 2.6 | 7.6 to 3.6 | 13,400 to 3,500 | 1.3 to 1.0 |
| 3,000 | 4.1 to 1.8 | 9.1 to 3.2 | 87,200 to 4,000 | 3.9 to 3.6 |
| 100,000 | 7.3 to 2.5 | 14.1 to 6.0 | 72,800 to 3,000 | 4.3 to 5.1 |

We had expected a saving in processor time, and found none. A round is quicker, so a node runs more of them.

## What the checks showed

With the follower's confirmation taken out, 60 random seeds passed. The fault needs a clone, two partitions and a read at the right node. `TestLeaderThatASupersededCloneFollowsAnswersNoRead` stages that,
and the simulator now checks the mechanism too: no follower vouches for a read before its anchors have answered. It used to check only that a read had a later entry.

Most scenarios run before level 1 is in use, so their reads still take entries. We ran them all once with it in use. The only failures that this change caused were of tests that count on a read's entry.

## What it costs

- A read's entry used to tell the followers' disks that the last commit was committed. Now that waits for the next entry, or a checkpoint within 20 s, as it always did without reads. It matters only to a salvage.
- A confirmation goes to every anchor of the set. Those that are asked for while one is under way share the next, and none holds up a record.
