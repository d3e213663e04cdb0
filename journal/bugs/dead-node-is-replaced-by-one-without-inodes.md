# A dead node's replicas were sent to a node without inodes

Status: fixed

## Who found it

Independent testing of the planner on small disks.

## How it showed

`node remove` never ended, though another node had room.

## Cause

The room that a node reported to the planner counted only bytes.

## Fix

A node that is short of bytes or of inodes has no room for copies (`anchoredlog/space.go`).

## Test

`anchoredlog.TestADiskThatIsShortOfInodesHasNoRoomForCopies`.

## Cost

None.
