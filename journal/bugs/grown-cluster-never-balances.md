# `shard list --wait` waits for a split or a move that has no room

Status: open

## Who found it

Independent testing of the planner on small disks.

## How it showed

A cluster whose disks were 70% full got three more nodes. The command timed out, and blamed nodes that were down.

## Cause

The planner declines a copy that does not fit, but `control.Balanced` knows only the map. The room never comes, since [moves free little](added-nodes-free-no-space.md).

## Fix

The time-out now names disk space as a possible reason. The command still waits for it, and can't say which node lacks room.

## Test

`control.TestAClusterWithNothingLeftToPlanIsBalanced` is expected to fail.

## Cost

None yet.
