# A removed replica deleted its store, which could be the last copy

Status: fixed

## Who found it

The project's own journal had admitted it.

## How it showed

A node that was replaced while it was down deleted its stores when it came back, even if the others lacked contents that it had.

## Cause

The node asked only whether the shard was still in the map.

## Fix

A store goes at once only if its replica was lately in the group with its successors, and none has been asking it for contents. Any other stays, with its segments.
The node then asks the shard's members until the shard has a leader, none lacks contents, and one has finished a scrub without damage. A node that has left the cluster is not answered, so it keeps its stores.

## Test

`scenario.TestANodeThatWasRemovedOutOfReachKeepsItsStores`, `scenario.TestAStoreThatWasMovedOutOfReachStaysUntilItsShardIsWhole` and `scenario.TestAReplicaThatHasSeenItsSuccessorDeletesItsStore`.

`sim.TestARestoredDiskRevivesNoReplica` required a removed node to delete stores that it could ask nobody about, which is this bug. It now requires that they are kept, and out of use.

## Cost

Such a store takes its space for longer, which on a large shard can be the days of one scrub.
