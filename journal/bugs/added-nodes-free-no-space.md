# A node that gives up some of its replicas frees little space

Status: fixed

## Who found it

Independent testing of the planner on small disks.

## How it showed

Three nodes became six. The old ones gave up half of their replicas, and went from 356 MiB to 346 MiB. Release 0.4 does the same.

## Cause

Under load, contents stay in segments that all of a node's shards share. A segment goes only when no store points into it, and only a retention's sweep copies contents out.

A split's parent also kept the contents of its child's objects, unless a retention was set.

## Fix

The stores leave each segment of which they point to less than 70%, and a parent drops its child's contents after a check ([evacuation](../evacuation.md)).

## Test

`scenario.TestANodeThatGivesUpAReplicaGetsItsSpaceBack` and `sim.TestSegmentsAreEmptiedInAStorm`.

## Cost

The contents that stay are written once more. A parent's disk is no longer a spare copy of its child's early versions.
