# `--create` under a narrow prefix could never make a deleted object again

Status: fixed

## Who found it

Independent testing of the rollouts and the agent.

## How it showed

The first run of an ID under `fleet/eu/` named a deleted object. It called that moved and closed the ID, and so did every new ID.

## Cause

The run's record of its neighbours left deleted objects out, so its own next reading took the object not to have existed.

## Fix

That record [has their heads too](create-in-second-run-says-moved.md).

## Test

`scenario.TestAFirstRunUnderANarrowPrefixMakesADeletedObject`

## Cost

As for that fix.
