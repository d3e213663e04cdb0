# Repeating a reverted rollout said that it had committed, and exited 0

Status: fixed

## Who found it

Independent testing of aborts and reverts, on real processes.

## How it showed

The repeat printed `committed` and the old reports, and did not mention the revert. An aborted rollout that had failed exited 6, and advised carrying on.

## Cause

A run counted only its own receipts, which a revert does not take away.

## Fix

A run counts the objects whose next version is a revert's, as `reverted`. If there is one, or the rollout has been aborted, its outcome is `closed`, and it says why. An aborted rollout has no waves to pass.

## Test

`scenario.TestARepeatOfARevertedRolloutSaysSo`

## Cost

One more read for each object that has changed since the rollout's commit, and up to two for each ID that has changed one.
