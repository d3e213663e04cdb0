# A node with a small disk copied a shard again and again

Status: fixed

## Who found it

Independent testing of the planner on small disks.

## How it showed

A new node copied a shard until it was full, deleted it, and started again, every 24 s.

## Cause

A replica counts an equal part of each segment that it shares, so a large shard beside small ones seems smaller than it is. The planner took back the move that had run out of room, and forgot it.

## Fix

The control group's leader counts such a shard as twice what the copy had reached, and as less once its members' estimate falls (`control/room_learned.go`).

## Test

`control.TestAMoveThatHasRunOutOfRoomIsNotRepeated`.

## Cost

Each new leader of the control group may try the move once more.
