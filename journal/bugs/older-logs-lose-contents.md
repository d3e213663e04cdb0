# A shard served on after older logs had taken confirmed contents

Status: fixed

## Who found it

The simulator, seed 342294898, and then independent testing of the disks, on real processes.

## How it showed

One node was down, and only `data/log` of the other two was put back. The shard took new commits, `status --strict` passed, and confirmed heads read "damaged on every replica".

In the seed, no node deleted a copy. A search of every disk for the version's bytes gave this:

| Time | Event | Copies afterwards |
|---|---|---|
| 8.40 s | Node-3 is restored from a copy of its running directory. | Node-1 |
| 9.52 s | Node-3 rejoins. It had asked for the contents while node-1 was down, and would ask again only after 3 s. | Node-1 |
| 10.61 s | Node-1 gets a log and a store from different times. It rejoins 0.1 s later. | None |

## Cause

A store points into the log for its contents. A repair looked only at the store's last entry, so a current store beside an older log passed for a kept promise.
The replica rejoined, left the contents to the scrub, and gave its peers placeholders for them.

## Fix

A replica owes the contents that its store points to and its log lacks (`scrub/owed.go`). It does not rejoin, or restamp its disk, until it has them durably or a peer in the group lacks them too. No copy for a peer, and no rebuild, takes a placeholder for them.
A peer now also supplies contents from entries that it has not applied, since it may have no leader until the asker is back.

The first form of this fix took any contents that ended in zeros for unwritten, and any log with damage for older. Independent testing showed that one zeroed sector then stopped a shard. Now all that follows in the segment must be blank, and a log whose end has the promise is current.

| Rejected | Why |
|---|---|
| Go only by the log's stamp | The stamp is current if one segment is missing, if an old log is copied over the new one, or if the store is the older part and a retention has deleted its segments. |
| Keep every replica out that lacks any contents | One version that has rotted everywhere would stop its shard at the next restart. |

## Test

`scenario.TestAShardRefusesWhileRestoresHaveTakenEveryCopyOfSomeContents`, and the others in `older_log_test.go`. `TestLastCopyOfAShardOutlivesAMissingSegment` had expected the shard to serve without those contents, and now requires it to refuse.

## Cost

Each start reads one block for each segment that a store points into. A replica with an older log rejoins only after it has copied the contents. A shard that has lost them stops until a disk returns or the loss is accepted. A segment that damage has deleted, or zeroed to its end, can't be told from an old one, and counts the same.
