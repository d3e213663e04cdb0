# An object that had changed since the plan counted as unchanged

Status: fixed

## Who found it

Independent testing of aborts and reverts, on real processes.

## How it showed

A plan from a directory skipped an object that held its file. A hotfix changed that object. The run exited 0, and named it nowhere.

## Cause

No run asked for the heads of the objects that the plan skipped.

## Fix

A run of a stored plan reads those heads, and counts any that has changed as moved. The waves' sizes leave such objects out, so they stay the same from run to run.

## Test

`scenario.TestAnObjectThatHasChangedSinceThePlanIsNotUnchanged`

## Cost

One read for each unchanged object in a run of a stored plan.
