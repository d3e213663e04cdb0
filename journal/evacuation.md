# One step that empties a segment

## The problem

Under load, contents stay in the log's segments, which all of a node's shards share. Only a retention's sweep ever copied them out. That had three effects:

- A node that gave up replicas freed nothing. Three nodes became nine, and went from 1,035 MB each to 1,235, while the total rose from 3.1 GB to 7.1.
- A change of the root key left the old key's wraps in those segments, for ever.
- We had expected the moves to be all of it. But the six new nodes held 565 MB each, where 345 was due: growth also splits every shard, and a parent kept its child's contents unless a retention was set.

## The design

The sweep's copying became one function, `evacuate`, with four invariants (`store/evacuate.go`). It leaves a store in no state that a sweep of release 0.5 could not, so a node can still go back.
What differs between its users is only which segments they ask for.

| Question | Options | Chosen |
|---|---|---|
| Who knows that a segment is sparse? | A file that names the shards which have left; a size in each pin's row; sizes in memory | Each store tells the log how many bytes it points to. Release 0.5 refuses a longer row, and a file misses splits and clusters that grew earlier. After a start the store adds them up from its pointers, which are under 1% of its data. |
| When is it sparse? | Under a half, or 70% | 70%. A segment is pinned only if 75% of it is entries, so that takes a real loss. Under a half, three nodes that become five would free nothing. |
| Does a neighbour's sweep count as a loss? | Yes; no | No. Shards sweep a segment up to 30 s apart, and the later ones would copy every version just before they dropped most. |
| How far may one store run ahead? | As far as it likes; a window | 16 segments, within a quarter of the free space. No space comes back until the last store has left. |
| How do the copies reach Pebble? | Batches, as the sweep did; a file of their own | A file, which is written once. The sweep now does that too. |
| Which segments may hold old wraps? | Those in which a reading finds one; all before a barrier | All. A reading would spare most of the writes, but can't decode a damaged or torn batch, and a restarted node no longer knows the old key. |
| When may a parent drop its child's contents? | At the end of the split; after a retention; after a check of the child | After a check, as for any store that may be a last copy. That replaces the sweep's own pass over the objects. |

A purge does not trust its compaction. Pebble moves a table without rewriting it if nothing overlaps it, and keeps what a snapshot has seen. So the store writes each value again, compacts, and then counts the versions in its tables.

## Three nodes become nine

`FILL_RATE=40000 WINDOW_S=70 SETTLE_S=25 benchmarks/grow.sh 5000`. All servers shared ten cores and a disk in memory, on a machine with far more work than cores, so the latencies say little. Each column is one run.
The load goes on writing, so the total is compared with what three nodes would have held by then.

| | Release 0.5 | With evacuation | Again, with a fill of 30,000/s and a window of 60 s |
|---|--:|--:|--:|
| On disk before, MB | 3,056 | 3,101 | 2,446 |
| On disk after, MB | 9,678 | 5,619 | 4,742 |
| That, over what three nodes would hold | 1.98 | 1.12 | 1.16 |
| The largest disk, over the mean | 1.46 | 1.05 | 1.07 |
| Balanced after, s | 45 | 62 | 29 |
| p99 of the whole window, ms | 53 | 78 | 35 |
| Written by all nodes since their start, MB | 10,971 | 18,103 | |
| Their CPU, s | 438 | 469 | |

The third run had other changes to the log's writes, so its bytes and CPU don't compare. Its machine was no quieter, but none of these settles whether p99 stays under 50 ms. [A later run](the-tail-at-the-peak.md#growing-and-memory) did.

Giving back 4.1 GB cost 7.1 GB of writes, and about 30 s of CPU. The least is about 3.3 GB: the third of the old logs that stays, and the half of each parent that stays.
We did not trace the rest. A parent's compaction may rewrite a table once for each level, and again where two steps share it.

A node that is not emptying anything writes no more than before: the fills wrote 1.02 times what they left on disk, in both releases.
At saturation on nine cores, a change of the root key rewrote about 1.4 GB on each of three nodes within 23 s. Commits went from between 60,000 and 75,000 a second to between 57,000 and 73,000, and p50 from about 25 ms to about 46.

## The sweep's own time

`go test ./internal/server/store -bench Sweep` sweeps 100,000 commits of 100 B. With `evacuate` in place, a third of that went to parsing statements, of which a sweep needs only the kind and the link.
Without that, with sets of bits for each chunk, and with its deletions in order, it went from 338 and 341 ms to 215 and 186, in alternating runs on a busy machine. We did not time those three apart, or the sweep of release 0.5.

## What went wrong

- About forty scenarios stopped finding the bytes that they damage. Their segments have 32 KiB, and one version of 20, so all were sparse from the start. A segment must now give back 32 KiB, which a step's own tables would otherwise eat.
- Two scenarios needed a parent to keep its child's contents for a minute after the split. They now strike before it drops them, and a third has all of the child's copies rot before the check.
- A read that was decided before a split could have found its contents gone, and reported them as dropped by a retention. It now goes to the child.
- The issuer's key stays under the old root key until it is replaced, and a late entry from a paused leader can bring old keys back. So the barrier goes by what each applied entry carries, and not by the change's revision.

## What is left

- Upkeep shares the background's time with a check, so `status --strict` takes longer meanwhile.
  On a machine with far more work than cores, it took 17 s beside a purge of 300 MB on each node, and 6 to 9 s before and after that.
  A weight of 3 for the check gave 20 and 12 s in place of 25 and 18, in two pairs of runs on a still busier machine. That is too little evidence, so its weight is still 1.
- A parent keeps its child's records, which are an eighth of the standard load's bytes.
- Contents that no replica can read keep their segment, so that node is never purged. The status says so.
