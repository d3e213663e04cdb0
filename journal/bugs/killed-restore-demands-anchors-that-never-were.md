# A restore that ended during its last renames could not be repeated without the admin's word

Status: fixed

## Who found it

Independent testing of restores, on release 0.4.

## How it showed

The repeat asked for the anchors of the first attempt, which had never run. Only `--old-cluster-is-off` got past that.

## Cause

The new cluster is recorded before its folders appear, and the manual said to empty the directory.

## Fix

A restore notes its tag and its flags beside the unfinished folders, once they are all written. At first the note came before them, and independent testing found that a repeat then took an unwritten file for one that had been moved. If the cluster has been recorded, a repeat with the same flags finishes the renames. It first asks the old anchors whether another restore has followed. Without that, as independent testing showed, two clusters served. Otherwise no machine's folder has appeared, and the repeat records the attempt as abandoned, so that old anchors which name it are no obstacle. The CA's files, from which nothing can start, now appear before the record. The manual no longer says to empty the directory.

Recording the cluster after the renames would leave a moment in which a usable cluster is unknown. A directory that was emptied after the record looks like one whose folders were taken to their hosts, so that still needs the admin's word.

## Test

`e2e.TestARestoreThatFailsAtItsLastStepCanBeRepeated`, `e2e.TestTheRepeatOfARestoreNoticesOneThatHasReplacedIt`, `e2e.TestARestoreThatIsKilledBeforeItsFoldersCanBeRepeated` and `e2e.TestARestoreThatIsKilledBeforeItsRecordCanBeRepeated`.

## Cost

A restore that fails in its last step leaves its files. The lineage has a new list.
