# After damage to the archive, healthy shards' commits could not be restored while another shard refused

Status: fixed

## Who found it

Independent testing of the fixes to recovery.

## How it showed

One shard waited for its disks, and the archive lost its two newest segments. A restore had 3 of the 20 versions of a shard that had served all along.

## Cause

The next base could not become ready. A reader [laid an unfinished base over the one before](accepted-loss-stops-archive.md) only across epochs, since it assumed that within one the old base goes on.

## Fix

The successor of a base that was given up records its bounds in its first header, and a reader lays such a base over the old one. If the old one has a hole, a restore still refuses, since the object may yet be put back. But the `--up-to` that it prints now names both the last sound segment and the end of each later base.

## Test

`scenario.TestHealthyShardsAreArchivedAfterDamageWhileAnotherShardRefuses`.

## Cost

A reader reads one more header while a base is being made.
