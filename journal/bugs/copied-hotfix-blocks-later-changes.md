# A hotfix that had been copied to its file blocked every later change

Status: fixed

## Who found it

Independent testing, on real processes.

## How it showed

Each later run called it a hotfix again, and exited 3.

## Cause

The run that found it equal to its file skipped it, so nothing recorded that the pipeline had adopted it.

## Fix

That run records the copy in a hidden object, which is named after the hotfix's hash.
The first fix committed the contents again. A second round of testing showed that this commit took a canary's place, and passed a wave without trying the change.

## Test

`scenario.TestHotfixesAreLeftAloneAndRevertsSayWhatMayRemain`, `scenario.TestACopiedHotfixTakesNoCanarysPlace`

## Cost

One hidden object for each copied hotfix, also for each object that another name created with `commit`.
