# During an upgrade, an ID committed after its abort had exited 0

Status: fixed

## Who found it

Independent testing of aborts and reverts, on real processes.

## How it showed

Below feature level 2, the command of `a6a137e1` ran a rollout in one region. An abort of its ID exited 0. The old command then committed the ID under a wider prefix.

## Cause

The abort took the records so far for the whole rollout, though at that level a later run can add one.

## Fix

Below level 2, an abort or a revert does its work and exits 3, with the advice to finish the upgrade and repeat it. It asks for the level before it lists.
To require `--prefix` would not do, since a later record can also name objects that were made after the abort.

## Test

`scenario.TestAnOldRolloutIsShownAbortedAndRevertedByItsID`

## Cost

A script that aborts or reverts below level 2 gets exit code 3 in place of 0.
