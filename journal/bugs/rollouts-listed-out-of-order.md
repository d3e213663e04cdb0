# After a restore, the rollouts were listed in a random order

Status: fixed

## Who found it

Independent testing of aborts and reverts, on real processes.

## How it showed

Eight rollouts, one after another, were listed as 3, 5, 1, 6, 7, 4, 8, 2.

## Cause

The list went by the times in the IDs. For some minutes after a loss or an upgrade, every new ID has the same time.

## Fix

It goes by the time in the receipt of each plan's header.

## Test

`scenario.TestRolloutsJustAfterALossAreListedInOrder`

## Cost

One read for each plan under the prefix.
