# If no map of an accepted loss is left, a salvage takes nothing from the new shard

Status: open

## Who found it

Independent testing of the fixes to recovery.

## How it showed

A loss was accepted, and the new shard confirmed 11 commits. Every node but one then lost its disk, and that one both of its map files. The salvage named the new shard under `NOT READ`, and had none of the commits.

## Cause

A salvage takes its shards from a map, and from [the splits that a parent's copy shows](restored-parent-drops-childs-range.md). The shard that was lost knows nothing of its successor.

## Fix

None has been tried yet. A successor's log can be replayed only with its epoch, its range and the entry at which the epoch starts. Until its first checkpoint, only the map has those, and a guess could give a receipt other bytes.
A replica should keep its shard's record of the loss in its store, and offer that to a salvage.

## Test

`scenario.TestASalvageTakesASuccessorThatNoMapIsLeftOf`, which is expected to fail.

## Cost

None.
