# One burst on a small state disk stopped a client's writes until it was restarted

Status: fixed

## Who found it

Independent testing.

## How it showed

60 callers each sent 1 MiB to a gateway with 24 MiB of room. Most rightly got 503, but so did each of their repeats, for good, though the log held only garbage.

## Cause

A save that failed after a part of its batch may have reached the disk stayed in memory as an intent. A rewrite then needed room for all of those, so the log was never cut or rewritten.

## Fix

The writer forgets the new intents of a batch that has found no room. It never sends them, and their callers still get `Unknown`, since another process may have read one.

## Test

`intent.TestABurstThatOverfillsTheDiskLeavesRoomForItsRepeats`.
