# At a second loss, a backup of the dead epoch looked best

Status: fixed

## Who found it

Independent testing of backups and salvages.

## How it showed

A loss was accepted from Monday's backup. When the successor was lost too, Tuesday's backup ended at a later entry than its salvage. Accepting it lost the successor's commits, and committed an ID that could never commit.

## Cause

`accept-loss` checked only that a part covered the range, and compared the indexes of two different logs.

## Fix

A part must be a prefix of the shard's own history (`internal/operator/rescue/lineage.go`). One that reaches past the cut of an earlier loss is refused, unless that loss's epoch never served. Among the rest, a later entry does mean more.

At first the check knew only the losses that the map still had. A shard that went on from an ancestor's backup took its own loss out of the map, so after a split and three losses of one range a dead epoch's backup passed again. A review of the journal raised that.
A loss now records the shard that it replaces, so none ever leaves the map. One that release 0.4 has dropped still shows by its release. The loss that dropped it cut the log no later, and stands in for it, which may refuse a backup that was in fact a prefix.

## Test

`scenario.TestABackupOfAnEpochThatWasGivenUpIsRefused` and `rescue.TestAnEpochThatWasGivenUpIsKnownAfterASplitAndFurtherLosses`.

## Cost

Such a backup can no longer be used for one shard. It can still be restored as a whole cluster.
