# A replica that must replace its store waits until the disk has room for both

Status: open

Known issue: A replica whose store is damaged in a row that a write needs stays out of its group until its disk has room for a second copy of that shard, and two such replicas stop the shard. Nothing is lost. Keep as much space free as the largest shard takes.

## Who found it

The work on [half-full disks](flipped-bit-on-half-full-disk.md).

## How it showed

A retry needs a damaged record, so the replica can't apply its entry. Its disk has less free space than the shard takes, and its copy waits for room.

## Cause

A store is replaced whole, and the damaged one may hold the last copy of something until then.

## What was tried

We weighed two ways, and built neither. Good rows written over the damaged ones would serve look-ups, but every scan and compaction would still meet the bad block. Deleting the old store as the copy advances would leave neither usable after a crash.

## Test

`scenario.TestAReplicaRepairsARecordWithoutRoomForASecondStore` is expected to fail.

## Cost

None.
