# A hold excuses a canary that has failed in an earlier rollout

Status: open

## Who found it

Independent testing, by reading the code. It was then shown in the simulator.

## How it showed

One of two canaries failed, and the rollout stopped. That canary was held. The next rollout changed both canaries' files again, and took the first change to the next wave, where it failed.
The next rollout does stop if it leaves the held canary's file as it is, or if no other canary applies a new one.

## Cause

A canary whose object gets a new version is judged by its report on that version, which says only `held`.

## Fix

None yet. Release a failed canary's hold before the next rollout.

## Test

`scenario.TestAHoldExcusesNoCanaryThatHasFailedInAnUnfinishedRollout`, which is expected to fail

## Cost

A change that a canary has rejected can reach the next wave.
