# A salvage read a former replica's kept store, but not its log

Status: fixed

**Found by:** Independent testing of the fixes to salvages.

**How it showed.** A replica moved off a node, whose disk was then put back to before the move. The shard's members were lost. The salvage called the shard `EMPTY`, though that disk's log had all 8 of its commits. With the anchors stopped, it took all 8.

**Cause.** A node that has joined its anchors learns that the replica was deleted, and lets go of what it had read of that shard's log. It kept the segments, but offered the store alone, which lacks what followed its last checkpoint.

**Fix.** The node reads that log from the segments again, as a start just before the deletion would have, with each gap marked. It offers it after the store, and as pieces. A first attempt used the fragments in memory, of which there are none by then.
Three more of the kind turned up:

- A node whose map was too old to say why its replica had gone offered not even the store.
- A node that was restarted without its anchors after the deletion offered only what lay in segments that other shards needed.
- A child was not taken from a parent's store that still had its rows, if the parent's log went on to end the split. That log is now cut before the end.

**Test.** `scenario.TestASalvageReadsTheLogOfAFormerReplica`, `scenario.TestAChildGoesOnFromAParentWhoseLogAloneHasEndedTheSplit` and `wal.TestTheLogOfADroppedShardIsReadAgainWithItsGaps`.

**Cost.** Each offer of a kept store reads as much of the log as a start does, and up to 8 more segments. That was not timed.
