# A revert that had undone nothing exited 0

Status: fixed

## Who found it

A trial of release 0.5 with 300 agents.

## How it showed

A later rollout had kept the bad setting. The revert counted every object as moved, and exited 0.

## Cause

The exit code meant only that the rollout's version was the head nowhere.

## Fix

A moved object may still hold the change, unless it is deleted or has its contents from before the rollout again. The revert names it, and exits 3. That includes an object on which the rollout's ID is too old to tell, which used to be left out.

## Test

`scenario.TestHotfixesAreLeftAloneAndRevertsSayWhatMayRemain` and `scenario.TestRevertOfARolloutThatIsOlderThanTheHistoryRetention`

## Cost

Two reads for each moved object.
