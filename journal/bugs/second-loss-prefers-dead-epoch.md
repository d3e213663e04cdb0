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

The check knows the losses that the map still has. A shard's successor forgets those from before the split that made the shard. If no other shard remembers them either, which takes a split and at least three losses of one range, a dead epoch's backup can still pass.

## Test

`scenario.TestABackupOfAnEpochThatWasGivenUpIsRefused`.

## Cost

Such a backup can no longer be used for one shard. It can still be restored as a whole cluster.
