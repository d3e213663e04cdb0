# After a restore, a full archive was never pruned

Status: fixed

## Who found it

Independent testing of the fixes to recovery.

## How it showed

The disk had two bases of the old cluster, and no room for a third. The older one was past `--keep`, yet it stayed, so the restored cluster had no archive.

## Cause

The archiver dropped old bases only while it had a ready one of the cluster's own epoch.

## Fix

It also drops them while it has none, by the same rule: a later base has been ready for that long, and passes its check.

## Test

`scenario.TestAnOldBaseGoesWhileANewEpochHasNoRoomForItsFirst`.

## Cost

None.
