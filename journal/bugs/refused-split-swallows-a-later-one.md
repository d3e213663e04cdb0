# After a refused `shard split`, a later one exited 0 without splitting

Status: fixed

## Who found it

Independent testing, by reading the code.

## How it showed

`shard split 2` was refused for lack of room. The shard was then split by another command, and the next `shard split 2` did nothing.

## Cause

The command notes the shard's range in its state directory, so that a repeat splits no further. A refusal left that note behind.

## Fix

A refusal removes the note.

## Test

`e2e.TestARefusedSplitDoesNotSwallowALaterOne`

## Cost

None.
