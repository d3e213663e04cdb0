# A repair under a hold made the bad version the last good one

Status: fixed

## Who found it

Independent testing of the agent.

## How it showed

A hook waited for its application to be healthy. A technician held and repaired the file, so the hook exited 0. The agent accepted the bad version, and later went back to it.

## Cause

The agent never asked whether the file still held the version after a run of the hook. An edit with no hold did the same in the last second of a run.

## Fix

The agent reads the file after each run. A run counts only if the file is unchanged, and in a trial only if no hold has begun. Otherwise it is repeated. If the next run also ends with a changed file, it has failed.

## Test

`agent.TestAHookThatSucceedsOnARepairMakesNoVersionGood`

## Cost

A hook that always leaves its file changed now fails. Before, it was run again each second for ever.
