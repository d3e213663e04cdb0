# A split that waited for room held up backups and `retention`

Status: fixed

## Who found it

Independent testing of the operator's tools.

## How it showed

A split ran out of room in a cluster with no spare node. `backup create` timed out, and `retention` exited 1, though the shard went on committing.

## Cause

Both waited for any child that the map named, even while its parent still had the whole range.

## Fix

A replica's status says where its range ends. While the parent has the child's range, `retention` does not wait for the child, which will inherit it, and a backup copies the parent.
If that copy shows that the split has been made meanwhile, the backup waits for its end as before.

## Test

`scenario.TestASplitThatWaitsForRoomHoldsUpNoBackup` and `scenario.TestASplitThatWaitsForRoomHoldsUpNoRetention`.

## Cost

A backup that begins during a split may have to copy again.
