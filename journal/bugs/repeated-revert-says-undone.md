# A repeated revert said that a change was undone, after it had come back

Status: fixed

## Who found it

Independent testing, on real processes.

## How it showed

The revert was reverted, and then repeated. It exited 0, and `rollouts list` said `reverted`, while every object held the change.

## Cause

It went by its own old receipts.

## Fix

An object whose head is past the revert's version counts as moved, and is judged by that head. A revert of a revert sets a mark that ends the state `reverted`.

## Test

`scenario.TestARevertSaysWhereTheChangeIsBackOrStillRuns`, `scenario.TestAPipelinesResultsAreTrueOfItsAppliances`

## Cost

A repeat exits 3 after any later change, as a first run does.
