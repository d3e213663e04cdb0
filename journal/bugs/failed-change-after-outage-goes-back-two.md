# A change that fails just after an outage takes the agent back two versions

Status: fixed

## Who found it

Independent testing of the agent.

## How it showed

Version 2 was applied, and an outage during its last test took it back. Version 3 was committed meanwhile, and its hook failed. The agent went back to version 1, and stayed there. Release 0.4, which has no last test, ends on version 2.

## Cause

Version 3's trial has version 1 as its good one. Going back from it forgets version 2, which is tried again only from the state `postponed`.

## Fix

The record lists the applied versions that the agent has left and not rejected, as `undone`. Later trials keep that list, until a version passes its last test.
While the head is rejected or fails its check, the newest of them gets another trial, unless the head asks for the contents that the file has. This replaces the guess from the last setback.

Version 2 is not made the good version of version 3's trial, since nothing has shown yet that the link works with it.
Since 0.6 a version is applied only [once its trial is over](../agent-machine.md), and is never taken back, so that code is gone.

## Test

`agent.TestAnAppliedVersionIsNeverTakenBack`

## Cost

The hook runs on version 1 once more, on the way to version 2. So the failure's `back_to` is 1, while the report gives 2 as applied.
