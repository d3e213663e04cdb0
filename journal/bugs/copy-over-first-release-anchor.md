# A copy that undoes a run of the first release leaves no trace on an anchor

Status: open

**Found by** independent testing of the operator's tools.

**How it showed.** During an unfinished upgrade, the cluster was stopped and every `data/` was copied. The anchors went back to the first release, and a commit was confirmed.
The copies were then written over every machine's files, and all started on this release. The cluster served, and `resolve` signed `closed` for that commit.

**Cause.** The first release writes its records in place, and neither replaces the witness nor renames the counter. So after the copy, every name, byte, inode number and birth time is as this release left it.

**Why it is not fixed.** Only the files' change times differ, and `chown -R` sets those in the same way. We compared the two with `stat`, and no other field told them apart.
Container runtimes change the owner at each start, so every anchor would then count as a copy at once, and the cluster would stop after a plain restart.

So the first release would have to leave a trace, and it can't be changed. By its code, it makes a new file only in place of one that is missing, or of a damaged marker. We built none of these ways to provoke that:

| Option | Drawback |
|---|---|
| Keep the marker in a form that the first release takes for damaged, and list it in the witness | Earlier releases would no longer refuse the data of another machine or cluster, and would report a corrupt disk. |
| Delete the older file of records at each stop | That does nothing after a crash, and `rsync --delete` takes the trace away. |
| Make the first release refuse the directory | An anchor could no longer go back. |

**Test.** `anchor.TestACopyFromBeforeARunOfTheFirstReleaseIsNoticed` is expected to fail.

Known issue: If anchors go back to the first release, and copies from their last stop before that are written over their files in place, this release does not notice. If that is done to the nodes and more anchors than the budget, the cluster can sign `closed` for a commit that it had confirmed. Put a copy into an empty directory, never over the old files.
