# A split that ran out of room kept its shards on the full nodes

Status: fixed

## Who found it

Independent testing of full disks, on release 0.4.

## How it showed

An admin added nodes to a full cluster. Shards then split by themselves on the full nodes, and `node remove` never ended.

## Cause

The planner's own splits had no check of room. A shard and its unborn child can't move, and no split could be taken back.

## Fix

The planner splits a shard only if each replica has room for half of it. That was not enough, since the disks can fill after the check.
So if too few of the child's replicas have room, and the parent would move without the child, the planner asks the parent to cancel the split. The parent's log decides: it cancels only while it still owns the range, and then never gives that child the range (`ledger/split.go`). Its leader then has the map drop the child.
A node deletes the child's store unless a loss has been accepted since. At first it also required the parent's range to be whole, so one that had missed a second split kept that store and all of its log.

## Test

`control.TestNoShardIsSplitOrMovedWhereThereIsNoRoom`, `ledger.TestASplitIsEitherCancelledOrMade` and `scenario.TestNodesThatHaveFilledDuringASplitCanBeRemoved`.

## Cost

A shard's state has one more field. No split is cancelled below feature level 3.
