# A restore brought back a verdict that an accepted loss had given up

Status: fixed

## Who found it

Independent testing of the operator's tools, on release 0.4.

## How it showed

A loss was accepted from a backup that was older than the archive, and the cluster was then restored from that archive. An ID went from `committed` to unable to commit, and back to `committed`.

## Cause

`accept-loss` refuses such a source, but `restore` had no check.

## Fix

`restore` reads the losses that followed its source from the admin's copy of the access log, and refuses a part with a verdict beyond one. At first we compared a part's last entry, which refused later backups of idle shards. `--undo-losses` is for an admin who has no other source. A loss that goes on from an ancestor's log now records that shard in the admin log.

A loss that neither the source nor the admin's copy records [shows only at the old anchors](second-admins-loss-is-undone-by-restore.md). Like `accept-loss`, the check goes by indexes, so after a false word to `resume` it misses a lost branch that is shorter than the one that was kept.

A second restore from a later source had the same flaw. The lineage now records how much each restore has kept, and the check covers those whose clusters may have started. A restore that went back to an earlier cluster has given up all of the later one, which the first check missed. A rehearsal is never refused.

## Test

`e2e.TestARestoreRefusesWhatALossHasGivenUp`, `e2e.TestARestoreRefusesWhatAnEarlierOneHasGivenUp` and `rescue.TestASourceIsRefusedIfALaterLossHasGivenUpItsEntries`.

## Cost

Such a restore needs an earlier source, which may have less of the other shards, or the new flag.
