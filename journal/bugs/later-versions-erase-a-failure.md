# Eight later versions erased a canary's failure

Status: fixed

## Who found it

Independent testing of the waves, on real processes.

## How it showed

A canary rejected a change, and someone tried eight other contents on it. The stopped rollout then went to the whole fleet. An old rollout that all had applied came to show them as silent.

## Cause

A report keeps eight outcomes. One that had only later versions was taken for an agent that had skipped the rollout's.

## Fix

If later versions fill a report, a binary search of its history finds the last version that they did not fill. If a retention has dropped that, the appliance is silent.

## Test

`scenario.TestLaterVersionsEraseNoOutcome`

## Cost

A few more reads for each such report.
