# An abort never caught a rollout that ran at full speed

Status: fixed

## Who found it

Independent testing of aborts and reverts, on real processes.

## How it showed

An abort began after 3,000 of 60,000 commits. It exited 0 with all of them committed.

## Cause

The abort closed the ID in the run's own order, and no faster than the run committed. The run read the abort's mark only at its start.

## Fix

A run looks for the mark after every 1,024 commits and within a second, and while it waits for reports. The mark has further places, in case a loss has taken the first one's shard.
To close from the far end would only have met the run halfway. A look before every commit of a slow run made each wait for two more round trips.

## Test

`fleet.TestARunStopsSoonAfterAnAbortThatHasClosedNothingYet`, `scenario.TestARunThatWaitsForReportsEndsOnAnAbort`

## Cost

Two reads for each look. After a second, a run commits nothing while the shard of its plan's root or mark does not answer.
