# A split that runs out of room keeps its shards on the full nodes

Status: open

## Who found it

Independent testing of full disks, on release 0.4.

## How it showed

An admin added nodes to a full cluster. Shards then split by themselves on the full nodes, and `node remove` never ended.

## Cause

The planner's own splits had no check of room. A shard and its unborn child can't move, and no split can be taken back.

## Fix

The planner now splits a shard only if each replica has room for half of it. If the disks fill after that check, the split still waits, and pins both shards. Taking a split back needs an entry in the parent's log, which we have not tried.

## Test

`control.TestNoShardIsSplitOrMovedWhereThereIsNoRoom`. `scenario.TestNodesThatHaveFilledDuringASplitCanBeRemoved` is expected to fail.

## Cost

None that we know of.
