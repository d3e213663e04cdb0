# A hotfix that had been copied to its file blocked every later change

Status: fixed

## Who found it

Independent testing, on real processes.

## How it showed

Each later run called it a hotfix again, and exited 3.

## Cause

The run that found it equal to its file skipped it, so nothing recorded that the pipeline had adopted it.

## Fix

That run commits it.

## Test

`scenario.TestHotfixesAreLeftAloneAndRevertsSayWhatMayRemain`

## Cost

One run of the hook, also for each object that another name created with `commit`.
