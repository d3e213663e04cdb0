# A revert went on committing after its abort had exited 0

Status: fixed

## Who found it

Independent testing of aborts and reverts, on real processes.

## How it showed

A revert ran without a plan, since its profile was over its quota. A second run of its ID stored a plan for one region. An abort exited 0, and the first run committed 24 more objects.

## Cause

The abort covered only the stored plan's prefix, and looked for the mark of a run without a plan only if there was no plan.

## Fix

With that mark, a revert covers all of the rollout that it undoes, whatever its plan's prefix is. A running revert also looks for its abort, as a rollout does.

## Test

`scenario.TestTheAbortOfARevertCoversARunThatHasNoPlan`

## Cost

One more look-up to open a revert.
