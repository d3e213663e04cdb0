# Running out of disk

## The problem

Nothing looked at the free space. A node wrote until a write failed, and exited. But every read is an entry in the log, a start writes to the log,
and a sweep copies heads before it frees a segment. So a cluster that had filled its disks could not start, read, or apply the retention that would have saved it.
Each start also set aside a segment of 32 MiB, which stayed until a checkpoint, so 16 quick restarts filled 400 MiB. And a split was accepted with no room for its copy.

The checks missed it because "full" was an injected error that went away by itself, on one node, and an exit counted as the right answer.
No test had disks that filled through the cluster's own writes, and all at once, as equal disks do.

## Restarts

| Option | |
|---|---|
| Go on writing in the last segment | A torn tail would be written after, which the log's format rules out. Not built. |
| Cut the unused end off at the next start | Damage in the middle looks like the end, so this could delete the last copy of what follows. Not built. |
| **Start at 512 KiB, and double** | Chosen. No format changes, and a start wastes about as much as it wrote. |

A replica that holds segments of more than four starts also makes a checkpoint at once.

## Who refuses

Replicas must apply an entry alike, so a commit can be refused only before the log, by its leader. The question is whose disk counts.

| Option | |
|---|---|
| The leader's alone | Followers fill up and stop, and reads stop with them. |
| Any replica's | One small disk stops the shard, which a dead node would not. |
| **The leader's and a majority's** | Chosen. A leader that is short hands over, and a follower that the group can do without drops out at half of its reserve. |

Followers go on below the point where leaders stop, so that equal disks stay in step, and all get the entry of a retention.
The news travels as one bit in heartbeats and their answers, in a field that Raft ignores there. The first release neither sets nor reads it, so it counts as having room.

A retry of a decided ID still has to go through the log for its answer. It is logged without its contents and keys, so it takes little space, and could not commit even if the check before it were wrong.

## How large a reserve

What a node owes its disk depends on its checkpoints and compactions, not on the size of its stores. So the reserve is at most 2 GiB, and a quarter of a smaller disk.
To fit in that, a checkpoint gathers at most an eighth of the free space, a segment takes a sixteenth, and a leader has fewer entries under way near the limit.
Reads count too: each takes a block of 4 KiB, and weighed only 256 bytes toward a checkpoint.

A threshold is no help if another program takes the space. So an eighth of the reserve, up to 64 MiB, is allocated to an empty file, which the node deletes when it must.
A copy of the directory doesn't carry that space, and each start allocates it again.

We ran a whole cluster of three nodes on one tmpfs of 400 MiB, so with a reserve of 100 MiB between them, at saturation. No process exited. One run each:

| Contents, objects | Free when commits stopped | Commits resumed, after `retention --contents 1s` | Free 20 s later |
|---|--:|--:|--:|
| 1 KiB, 2,000 | 84 MiB | 2 s | 299 MiB |
| 64 KiB, 600 | 70 MiB | 1 s | 227 MiB |
| 1 MiB, 40 | 68 MiB | 4 s | 223 MiB |
| 64 KiB, 20,000, so that most versions are heads | 77 MiB | 20 s | 107 MiB |

The last row was before a new retention brought the checkpoint forward.

We feared that compacting a store which is mostly heads would need more than the reserve. One node on 400 MiB, with 206 MiB of heads and 77 MiB free,
got through it and ended with 173 MiB free. So did two on 128 MiB. Nothing of ours bounds a compaction, though.

## What failed

- A follower that has dropped out never gets the entry that sets a retention, so it would never have room to get it. When it is short it now takes the contents retention from the map, which no verdict depends on.
- We first let a copy wait for room for ever. A follower with a disk of 48 MiB began to copy 160 MiB just before its source swept that down to a few.
  No retention reaches an unfinished copy, so it stayed full. It now starts again once its sources have swept ([copy-without-room.md](copy-without-room.md)).
- The node first deleted its ballast as soon as space was low. A program that was filling the disk then took that too, and two of three nodes could not start again.
  The test had stopped the nodes before it filled their disks. The ballast now goes only once the free space has stopped falling. A program that keeps trying to write still gets it.

## What is left

- Nothing but the operator makes room on a disk that is full of heads, or of records.
- A write of a store that finds no space still ends the node, as when another program takes the last byte during a checkpoint. The next start recovers.
- A stale replica holds all of its node's segments until it has rejoined, so on a full disk it needs space from the operator.
