# A salvage can't keep a head whose row, record and request are all gone

Status: open

## Who found it

A review of the journal.

## How it showed

In the last copy of a shard, three separate blocks were damaged: an object's head, its last record, and that version's request. The restored cluster read the version before.

## Cause

No byte that is left names the version, or even the object if it had no other.

## Fix

None is possible from those disks. [Any one of the three is now enough](salvage-puts-head-back.md), and `backup combine` brings the version back from a backup that has it.
Refusing every object with a remade head would not cover one that has vanished whole, and refusing the salvage would lose the rest of the shard. The plan names the doubt, and every client is told of the loss as of any other.

## Test

`scenario.TestASalvageKeepsAHeadOfWhichNothingIsLeft`, which is expected to fail.

## Cost

None.
