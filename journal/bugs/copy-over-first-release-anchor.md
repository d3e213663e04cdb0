# A copy that undoes a run of the first release leaves no trace on an anchor

Status: fixed

**Found by** independent testing of the operator's tools.

**How it showed.** During an unfinished upgrade, the cluster was stopped and every `data/` was copied. The anchors went back to the first release, and a commit was confirmed.
The copies were then written over every machine's files, and all started on this release. The cluster served, and `resolve` signed `closed` for that commit.

**Cause.** The first release writes its records in place, and neither replaces the witness nor renames the counter. So after the copy, every name, byte, inode number and birth time is as this release left it.

**Why no check at the start can notice every such copy.**

1. An anchor that has restarted can judge only by its directory. The nodes and the other anchors were put back too.
2. Traced with `strace`, the first release opens the marker and the two files of records, and writes the records in place. It creates, renames and removes nothing.
3. We put both files back with `dd conv=notrunc` and `touch -r`. Every name, byte, inode number, birth time, modification time, size, mode and count of blocks was then as this release had left it. Only change times can differ.
4. Container runtimes run `chown -R` at each start, which overwrites every change time. The directory is then the same after this copy as after a plain restart. So a rule that notices one stops the cluster at the other.

That leaves two ways out: to notice only some tools, or to leave the directory in a form on which the first release acts differently. By its code, it makes a new file only in place of one that is missing, or of a damaged marker.

| Option | Drawback |
|---|---|
| Notice that a file of records has lost the space that is set aside for it | We measured that on tmpfs: `cp -a` and `rsync --inplace` cut it from 512 blocks to 8, and `dd conv=notrunc` leaves it. But no file system promises to keep that count. One that gave the space back would mark every anchor at a plain restart, even in a cluster that never ran the first release. |
| Keep the marker in a form that the first release takes for damaged, and list it in the witness | Earlier releases would no longer refuse the data of another machine or cluster, and would report a corrupt disk. |
| Delete the older file of records at each stop | That does nothing after a crash, and `rsync --delete` takes the trace away. |
| Make the first release refuse the directory | An anchor could no longer go back. |

We built none of these.

**Test.** `anchor.TestACopyFromBeforeARunOfTheFirstReleaseIsNoticed` was expected to fail.

## How it was closed

At feature level 2 an anchor does not judge by its directory: [only anchors that remember may vouch](../anchors-fill-themselves.md). One that starts on any copy is cold, and no earlier release can open its records.
Before that, this release does not run beside the first. `anchor.TestANodeOfLevel2TrustsNoAnchorOfLevel1` replaces the test, with a copy that leaves no trace at all.
