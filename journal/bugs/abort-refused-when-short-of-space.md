# A rollout that had filled the disks could not be aborted

Status: fixed

## Who found it

Independent testing with faults from other projects' field reports.

## How it showed

An admin's rollout took the nodes into their reserve. The abort ended with only "no answer for 10s", and closed nothing. Once there was room, the waiting run committed the rest.

## Cause

An abort first committed a segment of the record, and a shard that is short of space takes no new commit. The time-out's error dropped the shard's reason.

## Fix

An abort waits 3 s for its segment. Failing that, it closes the ID on a hidden stop object beside the record, which needs no room, and goes on to the objects. Every reader of a record looks there too (`internal/client/fleet/abort.go`).
No listing shows such a closure, so it serves only where a record exists. Under another prefix the abort closes the ID everywhere, and exits 4, with the cause, until it can write its segment.

Letting small commits of records use the reserve was rejected. They stay for good, so any client could fill the disks with them.
Clients of earlier releases don't look at the stop object. They can't commit on any object that the abort has closed, but could still create others. Running the abort again once there is room does not change that.

## Test

`scenario.TestARolloutThatHasFilledTheDisksCanBeAborted`

## Cost

One look-up for each record that a command reads. The time was not measured.
