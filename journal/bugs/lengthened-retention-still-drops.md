# A paused node dropped contents under a retention that had been turned off

Status: fixed

## Who found it

Independent testing of the storage.

## How it showed

An admin turned a contents retention off before anything was due. A node that was paused meanwhile woke, dropped a version, and took the lead back.

## Cause

Each replica swept by the retention of its last checkpoint, whether or not it had heard from its group.

## Fix

A replica drops only what was due at a time at which it is known to have had the retention in force, and goes by the longest of the stored, the applied and the map's retention.
Having heard from a leader lately is not enough, since a node that wakes reads old messages. So it asks Raft for a read index, and only when something is due.

A replica that is short of space, or has no leader, asks the nodes of its group instead, and needs most of them to know of no later map.
Our first version did that only for replicas that were short or out of their group. `e2e.TestOneNodeWithASmallDiskHoldsNobodyUpAndReturns` then failed once. From its logs, the one whole replica had no leader, never shrank, and so its peer's copy never fitted.
The simulator also showed a follower passing such a question on in the name of a deleted replica, so only a leader takes one.

## Test

`scenario.TestANodeThatMissedALongerRetentionDropsNothing` and `scenario.TestAShardWithoutALeaderStillMakesRoom`.

## Cost

A sweep waits for one round of heartbeats. A replica that reaches no majority drops no contents.
