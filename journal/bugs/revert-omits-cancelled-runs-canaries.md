# A revert does not name the canaries that a cancelled rollout has changed

Status: open

## Who found it

Independent testing, by reading the code. It was then shown in the simulator.

## How it showed

A rollout committed to its canary and was cancelled. A second one, with the same files, committed to the rest. Its revert succeeded and did not name the canary, which kept the change.

## Cause

The second rollout skipped the canary as unchanged, and a revert looks only at its own rollout's commits.

## Fix

None yet. Revert the cancelled rollout too.

## Test

`scenario.TestARevertNamesTheCanariesThatACancelledRolloutHasChanged`, which is expected to fail

## Cost

Canaries go on running a change that the operator takes for undone.
