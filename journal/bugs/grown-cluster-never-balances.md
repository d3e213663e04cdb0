# `shard list --wait` waited for a split or a move that had no room

Status: fixed

## Who found it

Independent testing of the planner on small disks.

## How it showed

A cluster whose disks were 70% full got three more nodes. The command timed out, and blamed nodes that were down.

## Cause

The planner declines a copy that does not fit, but `control.Balanced` knows only the map. The room never comes, since [moves free little](added-nodes-free-no-space.md).

## Fix

Each node's status has what it tells the planner of its disk. Once the map has stood still for two seconds, the command runs the planner with those figures and without. If only the second has something to do, it fails, and names the nodes that lack room for that (`control.LackRoom`).
The leader could have published what it declined, but it plans again only every 40 election time-outs, so its list would outlast the room that a finished move frees.

The cluster is still not balanced. Only room ends that.

## Test

`control.TestTheNodesThatKeepAClusterFromBalanceAreNamed` and `TestANewNodeWithNoRoomForAReplicaIsNamed`.

## Cost

A status every two seconds, while the command waits and the map stands still.
