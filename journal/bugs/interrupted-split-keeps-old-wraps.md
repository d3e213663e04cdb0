# A split that a restore has ended keeps keys under an old root key

Status: open

**Found by:** A reading of the code.

**How it shows.** A shard is restored, or its loss is accepted, from a copy that was taken during its split. After a later change of the root key, one row of its store, and of each new backup, still has keys under the old one: the secret for digests, and the two generations that were active and announced at the split.

**Cause.** A parent keeps its child's first state until the split is reported done. A new epoch forgets the child, so that report never counts (`enter` in `internal/server/ledger/loss.go`).

**What has been fixed.** `restore` and `accept-loss` take those keys out of the rows that they send to the new shard, so every release stores the same. That covers each split that had reached the source's store, and a cluster that has such a row from an earlier loss.

If the split is still in the part's log, each replica makes the row by applying that entry. So a node also takes the keys out of every copy that it sends: no later backup has them, and nor has a replica that was moved, or wiped as the steps after a leak say.

**Why the rest has not.** The replicas that applied the entry still have the row. Dropping it, as the epoch begins or on a later entry, makes this release store something else than the earlier ones for that entry. That needs a new feature level.
No entry that they know will do: they ignore the report once the child is forgotten, and a report added to the log would give up a range that the new shard may own.

**Test.** `scenario.TestANewEpochTakesNoKeysOfASplitThatHadNotEnded` and `scenario.TestNoCopyOfANewEpochHasTheKeysOfASplitInItsLog` failed before. `ledger.TestASplitThatALossEndedKeepsNoKeyUnderAnOldRoot` is expected to fail.

Known issue: If a shard goes on from a salvage that was taken during its split, before its next checkpoint, its first replicas keep two key generations under that moment's root key, even after `keys root use`. Backups don't have them. After a leak, wipe each node's `data/` in turn, as the manual says.
