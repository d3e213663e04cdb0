# A rollout of files overwrote a hotfix that a revert had put back

Status: fixed

## Who found it

Independent testing, on real processes.

## How it showed

It exited 0, and named nothing.

## Cause

The head had the revert's ID, and so passed for a rollout's.

## Fix

A revert's version is judged by the version that it brought back, through any chain of reverts.

## Test

`scenario.TestHotfixesAreLeftAloneAndRevertsSayWhatMayRemain`

## Cost

If a retention has dropped that version's receipt, the head counts as a hotfix of nobody known.
