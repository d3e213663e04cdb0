# Two restores that overlapped made two clusters, which both served

Status: fixed

## Who found it

Independent testing of restores, on release 0.4.

## How it showed

One restore was paused after it had retired the anchors, and another ran from the same directory. Both exited 0, and each cluster confirmed another version 2 of one object.

## Cause

A restore read the lineage once, and took the tag of any restore that had begun for a dead one's. Two copies of a directory that both knew one killed restore could each go through in the same way.

## Fix

Just before its folders appear, a restore adds its tag to the successors that the old anchors keep, and reads them in the same call. Two majorities meet, so at least one of two restores sees the other, and fails. Without anchors, the lineage is checked under the lock with which it is changed.

A lock on the directory for the whole restore would not have covered copies of it.

## Test

`e2e.TestOfTwoRestoresThatOverlapOneFails` and `TestARestoreNoticesAnotherFromACopyThatKnowsTheSameKilledOne`.

## Cost

One more call to each old anchor, and a new field in its retirement. If two restores both fail, or one is killed between its two records, the next needs `--old-cluster-is-off`.
