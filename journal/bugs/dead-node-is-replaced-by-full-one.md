# Removing a dead node never ended, since its replica was sent to a full one

Status: fixed

## Who found it

Independent testing of full disks, on release 0.4.

## How it showed

The new replica waited for disk space for ever, beside nodes that had room.

## Cause

The planner knew nothing of disks, and never chose again for a replica whose node answered.

## Fix

A node's answer to a heartbeat has its room and the sizes of its replicas. The planner prefers a node that has room, balances only onto such nodes, and moves a copy that has run out of room.

A flag for a short disk would not have done: a node that gave up its copy would have room again, and be chosen again.

## Test

`scenario.TestADeadNodeIsReplacedByOneThatHasRoom` and `control.TestACopyThatRunsOutOfRoomGoesToAnotherNode`.

## Cost

Each node sizes its replicas once for each heartbeat. The leader plans again every 40 election time-outs. `shard list --wait` waits while a move has no room.
