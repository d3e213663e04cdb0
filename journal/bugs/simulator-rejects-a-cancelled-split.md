# The simulator took a cancelled split for a lost replica

Status: fixed

## Who found it

`.ci/long`, with seed 214947128.

## How it showed

"node-3 has deleted the replica of shard 2, which still votes as of entry 0".

## Cause

The checker was wrong. A split was cancelled, and its child left the map before it had got its range. The checker let a replica go only after its own group had dropped it, and waited for every shard of its first status to catch up.

## Fix

A child's replica may be deleted if it has promised no entry, the child was never offered its range, the map lacks it, and a majority of its parent has anchored an entry that cancels the split.
The first fix lacked that last condition, and so excused a map that dropped a child by itself. The run fails if the child is offered its range later. The recovery does not wait for it.

## Test

`sim.TestASplitWithoutRoomIsCancelledByItsParent`, with a broken rule that drops the child without asking its parent.

## Cost

None.
