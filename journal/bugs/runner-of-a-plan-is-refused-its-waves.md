# A writer of the whole prefix could not run a stored plan with waves

Status: fixed

## Who found it

Independent testing, on real processes.

## How it showed

The run exited 1, since it may not plan.

## Cause

A record of the waves is named like a page of the plan.

## Fix

Nodes take those records from any writer of the prefix.

## Test

`scenario.TestAWriterWithoutTheRightToPlanRunsAPlanInWaves`

## Cost

None.
