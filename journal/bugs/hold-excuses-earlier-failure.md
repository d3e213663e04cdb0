# A hold excuses a canary that has failed in an earlier rollout

Status: fixed

## Who found it

Independent testing, by reading the code. It was then shown in the simulator.

## How it showed

One of two canaries failed, and the rollout stopped. That canary was held. The next rollout changed both canaries' files again, and took the first change to the next wave, where it failed.
The next rollout does stop if it leaves the held canary's file as it is, or if no other canary applies a new one.

## Cause

A canary whose object gets a new version is judged by its report on that version, which says only `held`.

## Fix

An appliance that is held or off counts as failed if it has tried nothing since it failed, and only unfinished rollouts in waves have made the versions since. The widened model showed that switching the canary off had the same effect as a hold.

## Test

`scenario.TestAHoldExcusesNoCanaryThatHasFailedInAnUnfinishedRollout`, `scenario.TestARevertEndsTheFailureOfACanaryThatIsHeld`, and `rollouts.PlayPipeline`

## Cost

A rollout that mends the change also stops for such a canary, until that is back, the change is reverted, or `--max-failed` allows for it. An appliance whose last try failed takes one more read.
