# A revert left a version that its rollout had counted as its own

Status: fixed

## Who found it

Independent testing of aborts and reverts, on real processes.

## How it showed

A change was tried on one object with `commit`, and then rolled out under the same ID. The rollout counted five commits. The revert exited 0, and undid four.

## Cause

A run took any receipt with its ID and contents for its own. A revert also required that the version followed the planned head.

## Fix

Both go by `entry.owns`, which accepts the planned head too. A run counts any other version as reused. A plan from a directory does not skip a head that has its ID.

## Test

`scenario.TestARolloutAndItsRevertAgreeOnWhatIsTheirs`, `scenario.TestACanaryFromBeforeThePlanIsNotSkippedAsUnchanged`

## Cost

None.
