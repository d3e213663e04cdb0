# A revert does not name the canaries that a cancelled rollout has changed

Status: fixed

## Who found it

Independent testing, by reading the code. It was then shown in the simulator.

## How it showed

A rollout committed to its canary and was cancelled. A second one, with the same files, committed to the rest. Its revert succeeded and did not name the canary, which kept the change.

## Cause

The second rollout skipped the canary as unchanged, and a revert looks only at its own rollout's commits.

## Fix

A revert names each object that keeps the change of a rollout which the reverted one has carried on, and exits 3. That covers a second run which committed to the canaries again, with the same contents or others, and a first run that has finished since.

Naming every object that an unfinished rollout has changed would fail all later reverts of a pipeline, since a cancelled rollout never finishes. So the two plans must share a step: the same version of the same object.
Reverting those objects too would undo more than was asked for, since the first rollout may have had other changes.

## Test

`scenario.TestARevertNamesTheCanariesThatACancelledRolloutHasChanged`, `scenario.TestARevertNamesNothingOfAnotherChangeThatWasCancelled`, and `rollouts.PlayPipeline`

## Cost

After its commits, a revert looks up one or two marks for each plan under its prefix. If any of those is unfinished, it also reads one receipt for each object of its own plan. This was not timed.
