# An accepted loss gives an ID a second verdict if the clocks have gone back

Status: fixed

## Who found it

A review of the manual's defaults.

## How it showed

Every clock was a day ahead while an ID committed, and right again when the shard's loss was accepted. A day later, the ID was closed.

## Cause

The new epoch's floor was 11 minutes past the clocks of that moment. Wrong clocks are in the fault model.

## Fix

Each node anchors, with its promises, the latest date of any ID in its logs. A loss and a restore put their floor above the highest. Where no anchors vouch, or the nodes ran 0.5, the command says `UNKNOWN`, and which IDs not to retry. See [the design](../one-decision-for-a-restore.md#the-ceiling-on-ids).

## Test

`scenario.TestALossGivesNoSecondVerdictThoughTheClocksHaveGoneBack` and `rescue.TestTheFloorOfARestorePassesEveryIDThatIsKnownToHaveBeenDecided`.

## Cost

Every replica finds the ID in each request that it writes, without decoding the rest.

## A case that the fix missed

A second reading found that `accept-loss` printed its `UNKNOWN` only at its end, so a run that timed out after the release, and was repeated, never did. It now prints that before the release. No test sets that scene.
