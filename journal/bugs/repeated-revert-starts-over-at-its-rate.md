# A repeated revert spent its rate on objects that were done

Status: fixed

## Who found it

Independent testing of aborts and reverts, on real processes.

## How it showed

Four runs of 12 s, at 20 commits a second, each left 237 of 400 objects reverted.

## Cause

The rate paced every object on which the rollout had committed.

## Fix

With a rate, each batch first looks the revert's ID up, and finishes at full speed whatever needs no commit.

## Test

`scenario.TestARepeatedRevertSpendsItsRateOnlyOnCommits`

## Cost

One more look-up for each object of a revert with a rate.
