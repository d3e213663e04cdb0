# A restore can bring back verdicts that another admin's loss gave up

Status: open

## Who found it

Independent testing of the fixes to recovery.

## How it showed

An enrolled admin accepted a loss. The first admin then restored a later backup. The new cluster called its access proven, served at once, and gave a verdict for an ID that could never commit.

## Cause

[The check](restore-brings-back-given-up-ids.md) reads the first admin's copy of the access log, which lacked the loss. The anchors did not show that it was short, since changes that have only acts are not anchored.

## Fix

From feature level 3 on, the release of a loss is anchored. Such a restore is now unproven, serves no client until the admin confirms it, and says that it does not know of other admins' losses.

It is still not refused, since the anchors hold only the number of the last change, and not what it was. They would have to hold each loss's cut.

## Test

`control.TestTheReleaseOfALossIsAnchored`. `e2e.TestARestoreRefusesWhatAnotherAdminsLossHasGivenUp` is expected to fail.

## Cost

`accept-loss` waits for one more write to the anchors.
