# `accept-loss` refused a restored cluster's own backup

Status: fixed

## Who found it

Independent testing of the recovery tools.

## How it showed

A cluster was restored and backed up, and a node restarted before the first write. `accept-loss` later called that backup another cluster's, and so it did the backup that the cluster came from.

## Cause

A cluster's life was told by its first epoch, which moves on with each new date until the first write.

## Fix

It is told by the restore's tag too, which never changes. A part that the shard descends from is also taken, up to the entry at which it went on (`checkDescent` in `internal/operator/rescue/lineage.go`).

## Test

`scenario.TestARestoredClusterGoesOnFromItsOwnBackupOrTheOneItCameFrom`.

## Cost

None is known.
