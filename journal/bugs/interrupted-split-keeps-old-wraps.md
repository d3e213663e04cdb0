# A split that a restore has ended keeps keys under an old root key

Status: fixed

**Found by:** A reading of the code.

**How it shows.** A shard is restored, or its loss is accepted, from a copy that was taken during its split. After a later change of the root key, one row of its store, and of each new backup, still has keys under the old one: the secret for digests, and the two generations that were active and announced at the split.

**Cause.** A parent keeps its child's first state until the split is reported done. A new epoch forgets the child, so that report never counts (`enter` in `internal/server/ledger/loss.go`).

**What was fixed first.** `restore` and `accept-loss` take those keys out of the rows that they send to the new shard, so every release stores the same. That covers each split that had reached the source's store, and a cluster that has such a row from an earlier loss.

If the split is still in the part's log, each replica makes the row by applying that entry. So a node also takes the keys out of every copy that it sends: no later backup has them, and nor has a replica that was moved, or wiped as the steps after a leak say.

That left the replicas that had applied the entry. Dropping their row makes one release store something else than another for the same entry, so it had to wait for a feature level.
No entry that the earlier releases know would do: they ignore the report once the child is forgotten, and a report added to the log would give up a range that the new shard may own.

**Fix.** At level 2, the request that starts an epoch empties the row of every child, and the entry that starts level 2 empties all but that of a split under way (`dropForgottenSplits`).
Both are needed, since a shard may go on from a backup whose log is of level 1. The row is emptied and not deleted, because a copy between two stores sends only rows that have changed. The filters on copies stay while level 1 is supported.

**Test.** `ledger.TestASplitThatALossEndedKeepsNoKeyUnderAnOldRoot`, `scenario.TestANewEpochTakesNoKeysOfASplitThatHadNotEnded` and `scenario.TestNoCopyOfANewEpochHasTheKeysOfASplitInItsLog`.
