# A replica that must replace its store waits until the disk has room for both

Status: open

**Found by:** The work on [half-full disks](flipped-bit-on-half-full-disk.md).

**How it showed.** A retry needed a damaged record, so the replica could not apply its entry. Its disk had less free space than the shard took, so its copy waited for room, and two such replicas stopped the shard.

**Cause.** A store is replaced whole, and the damaged one may hold the last copy of something until then.

**Fix, in part.** Without room, the replica keeps its store, and copies only what a peer's has taken since its last checkpoint, which takes it past the entry (`replica/stuck.go`). If no peer has applied the entry, it writes a peer's rows of records over those that it can't read (`store/mend_records.go`), and rejoins. A sweep that meets damage no longer gives up such a store either. The store is replaced once there is room.
A replica whose store doesn't open deletes it, once it has read and checked the copies of a majority of its group (`replica/full_store.go`). That leaves two such replicas of three: only one whole copy could vouch for them, and we would rather stop the shard than rest it on one disk.
At first a kill just after that deletion left the replica out for good, unless there was a retention. The store's segments were still there, and nothing showed any longer that they could go. So any first copy that waits for room beside such segments now takes the same step (`scenario.TestAReplicaThatIsKilledAsItGivesUpItsStoreStillMakesRoom`).
On the way we found that two replicas with damaged stores handed the lead back and forth about 30 times a second, since a new leader had not yet heard which followers were sound.

**What was tried.** For two stuck replicas whose third is down, we had each make a checkpoint just before its entry, so that the later could help the earlier. That failed in all of 21 seeds: the waiting retries are proposed again in one entry, which neither can apply. It was taken out.
Good rows over the damaged ones serve look-ups, but every compaction still meets the bad block. Counting the largest store in the reserve would take half the disk of a node with one shard, would stop the commits of a cluster that upgrades with fuller disks, and does not help if another program takes the space. Deleting the old store as the copy advances would leave neither usable after a crash.

**Test.** `scenario.TestReplicasWithoutRoomForASecondStoreGetPastDamagedRecords`, `scenario.TestStuckReplicasStayLongEnoughForASoundOneToCatchUp`, `scenario.TestASweepThatMeetsDamageGivesUpNoStoreThatCannotBeReplaced`, `scenario.TestTwoReplicasWithDamagedStoresDoNotTradeTheLead`, `scenario.TestAReplicaWithoutRoomGivesUpAStoreThatDoesNotOpenOnceAMajorityIsWhole` and `scenario.TestTwoReplicasWithoutRoomGetPastAnEntryThatNeitherCanApply`. `scenario.TestTwoReplicasWithoutRoomReplaceStoresThatDoNotOpen` is expected to fail.

**Cost.** Each entry that needs the damaged row takes the replica out of its group for a moment, and costs its peers a checkpoint.

Known issue: A damaged store is replaced only once its disk has room for a second copy of that shard, or a majority of its group is whole without it. Until then the replica stays out of its group if the store can't be opened or compacted, or if it needs a damaged head or index row and no replica that is up can do without one. Two such replicas stop the shard. Nothing is lost. Keep as much space free as the largest shard takes.
