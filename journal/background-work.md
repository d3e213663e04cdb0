# One share for a node's background work

**Copies, scrubs, compactions and collection rest after each step, so that together they take the time of one task, and less while commits wait for their writes.**

## The problem

Only a backup and a new replica's copy were paced, each by itself, at 96 MiB/s. A repair ran as fast as it could, once for each shard.
On five nodes with two million commits, a wiped node's repair took p99 from 15 ms to 65 ms in every second. With a split and a backup it was 70 to 107.

No check ran the three together, and simulated reads cost nothing. A simulated disk now has a rate, and syncs wait behind its reads.
There a writer made 4 commits a second beside the three, against 82 alone. It now makes 18 to 35, by seed.

## The options

| Option | Verdict |
|---|---|
| A rate in bytes for the node | Not built. A rate that gives 100 MB/s on our disk would take all of a small cloud disk. |
| One turn that jobs take in order | Not built. A job that hangs would stop all others, and a step of collection lasts a thousand times as long as a frame. |
| `ionice`, or a cgroup | Not built. A goroutine has no thread of its own, and the default scheduler of most disks ignores priorities. |
| Half of one task's time, always | p99 of about 30 ms, but the repair fell to about 85 MB/s. |
| One task's time, divided by how late the last write was | Simulated: 13 commits of 82. The last write is usually a quick one between two steps. |
| **The same, by the slowest write of the last 0.6 s** | Chosen |

The measure is the time that a step took, so one rule covers the disk and the processors, on any machine. A job holds nothing: it only computes its own rest from the jobs that are active.

Two kinds of copy never rest, and the source says so in each frame:

- **A quorum waits for it.** Its shard has had no leader for a time-out, or a split has given up the range. Other jobs then get about an eighth of their share or less.
- **Its shard outgrows it.** A paced copy would never catch up with a shard at its peak. So it rests only while it has read three times what the shard has gained. A backup has nothing to catch up with.

Two smaller changes shorten the bursts that a log's sync can queue behind. The kernel no longer reads ahead of a copy, by up to 8 MB on our disk, and a backup's file is synced every 4 MiB.
Compactions rest too, unless level 0 is deep or the disk needs their space. We did not measure the last two by themselves.

## Measurements

`benchmarks/background.sh`, at 20,000 commits/s. Five nodes shared nine cores and one disk, with the backup too, so their shares add up. Other work ran on the machine, and each row is one run.

| Work | Build | p99 of each second of the work, ms | Done after |
|---|---|---|---|
| A wiped node copies 2.2 GB | Before | 46 to 69 | 7.2 s |
| | After | 31 to 39 | 12.2 s, or 180 MB/s |
| The same, with a split and a backup | Before | 66 to 107 | 13.3 s, but for the backup |
| | After, without the change to reading ahead | 32 to 77 | 20.2 s, but for the backup |
| | After | 32 to 53, and 35 over the whole run | 18.4 s, but for the backup |
| The same, and all nodes lose power | Before | The longest wait is 3.8 s | |
| | After | The longest wait is 2.1 s | |

No run lasted until the backup was done, since that waits for the split. The price is the repair's time, in which its shards have no replica to spare.

## What is left

- A step of collection is charged as a whole, and not paced within. The next checkpoint waits for it, so slowing it would hold up commits.
- The share knows nothing of the network. Only the old cap of 96 MiB/s leaves room on a slow one, and repairs don't have it.
- Deleting a large store was not paced. [It now is](growing-under-load.md).
