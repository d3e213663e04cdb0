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

## The sweep's own time

`go test ./internal/server/store -bench Sweep` sweeps 100,000 commits of 100 B. With `evacuate` in place, a third of that went to parsing statements, of which a sweep needs only the kind and the link.
Without that, with sets of bits for each chunk, and with its deletions in order, it went from 338 and 341 ms to 215 and 186, in alternating runs on a busy machine. We did not time those three apart, or the sweep of release 0.5.

## What went wrong

- About forty scenarios stopped finding the bytes that they damage. Their segments have 32 KiB, and one version of 20, so all were sparse from the start. A segment must now give back 32 KiB, which a step's own tables would otherwise eat.
- Two scenarios needed a parent to keep its child's contents for a minute after the split. They now strike before it drops them, and a third has all of the child's copies rot before the check.
- A read that was decided before a split could have found its contents gone, and reported them as dropped by a retention. It now goes to the child.
- The issuer's key stays under the old root key until it is replaced, and a late entry from a paused leader can bring old keys back. So the barrier goes by what each applied entry carries, and not by the change's revision.

## What is left

- A parent keeps its child's records, which are an eighth of the standard load's bytes.
- A late entry with old keys counts only once it is applied. One that a follower logs after its barrier, and that never commits, stays until the next purge.
- Contents that no replica can read keep their segment, so that node is never purged. The status says so.
