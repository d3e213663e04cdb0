# A revert that was aborted just after it began still committed

Status: fixed

## Who found it

The rollouts' model, on a new seed. No release had it.

## How it showed

`rollouts abort` of a revert's ID said that it was aborted. The revert, which had begun but had no plan yet, then put the earlier contents back.

## Cause

The revert's [shortcut](../revert-speed.md) asked whether the revert was aborted when it listed the heads. A revert may learn that only later, when it stores its plan.

## Fix

The shortcut asks just before each commit, as the other way does.

## Test

`scenario.TestARevertThatIsAbortedBeforeItHasAPlanCommitsNothing`

## Cost

None.
