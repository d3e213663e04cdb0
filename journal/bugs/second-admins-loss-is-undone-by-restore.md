# A restore can bring back verdicts that another admin's loss gave up

Status: open

## Who found it

Independent testing of the fixes to recovery.

## How it showed

An enrolled admin accepted a loss. The first admin then restored a later backup. The new cluster called its access proven, served at once, and gave a verdict for an ID that could never commit.

## Cause

[The check](restore-brings-back-given-up-ids.md) reads the first admin's copy of the access log, which lacked the loss. The anchors did not show that it was short, since changes that have only acts are not anchored.

## Fix

None is in yet. We tried anchoring the release of a loss, by having that change restate the machines. The restore was then unproven, and served no client until the admin confirmed it. But a run of the simulator's losses with it ran out of time in `TestALossMeetsAChangeOfRootKey`, five seconds into seed 26 of 40. That was no hang, but the change is left out until such a run has finished.

Even with it the restore is not refused, since the anchors hold only the number of the last change. They would have to hold each loss's cut.

## Test

`e2e.TestARestoreRefusesWhatAnotherAdminsLossHasGivenUp` is expected to fail.

## Cost

None.
