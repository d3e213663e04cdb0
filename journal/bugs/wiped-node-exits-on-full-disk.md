# A wiped node exited if its disk was full as it started

Status: fixed

## Who found it

Independent testing of full disks, on release 0.4.

## How it showed

It ended with "no space left on device", though the manual says that a node waits for room.

## Cause

The writes of the marker and of the first directories came before any code that waits for room.

## Fix

Those steps are repeated while they find the disk full.

## Test

`e2e.TestAWipedNodeWaitsForRoomToStart`.

## Cost

None that we know of.
