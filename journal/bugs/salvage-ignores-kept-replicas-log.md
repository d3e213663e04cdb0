# A salvage reads a former replica's kept store, but not its log

Status: open

**Found by:** Independent testing of the fixes to salvages.

**How it shows.** A replica moved off a node, whose disk was then put back to before the move. The shard's members were lost. The salvage called the shard `EMPTY`, though that disk's log had all 8 of its commits. With the anchors stopped, it took all 8.

**Cause.** A node that has joined its anchors learns that the replica was deleted, and lets go of what it had read of that shard's log. It keeps the segments, but offers the store alone, which lacks what followed its last checkpoint.

**Attempt.** A kept store was allowed to take any of the node's fragments of its shard's log. The case still failed on real processes, since by then the node has none in memory, so that was undone. They would have to be read from the segments again, with each gap marked, or two logs could be spliced into one.

**Test.** `scenario.TestASalvageReadsTheLogOfAFormerReplica`, which is expected to fail.

Known issue: If the only disk left of a shard is one that its replica had moved off, a salvage lacks the commits after that store's last checkpoint, usually up to 20 s of them. They are still on the disk. If a salvage has less than you expect, stop the anchors, restart that node, and salvage again into another directory.
