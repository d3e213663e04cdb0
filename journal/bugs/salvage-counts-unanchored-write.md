# Without the anchors, a salvage can apply an entry that never committed

Status: open

## Who found it

A review of the journal.

## How it showed

A node syncs an entry, and stops before it has anchored that. On another disk it helps to replace the entry. Then the anchors and every later disk are lost, and a salvage reads that first disk and the old leader's.

## Cause

Those two disks are byte for byte those of a group that confirmed the entry, and then lost its power.

## Fix

While the anchors answer, [they settle it](salvage-ignores-anchors.md). Without them no rule can tell the two histories apart.
Leaving such entries out [lost each shard's last confirmed commit](salvage-drops-confirmed-commits.md) in every power cut. Recording the anchoring on the disk before the acknowledgement would be sound, at the price of a second sync in every commit, and was not built.
So a salvage keeps such entries, and says that it does not know: unless most of each member's anchors are warm, it names them under `UNKNOWN`, as do the plans of `accept-loss` and `restore`.

## Test

`replica.TestASalvageWithoutAnchorsDoesNotCountAWriteThatWasNeverAnchored`, which is expected to fail, and `scenario.TestASalvageSaysWhenOnlyTheDisksVouchForItsLastEntries`.

## Cost

None.
