# A restore brought back verdicts that another admin's loss had given up

Status: fixed

## Who found it

Independent testing of the fixes to recovery.

## How it showed

An enrolled admin accepted a loss. The first admin then restored a later backup. The new cluster called its access proven, served at once, and gave a verdict for an ID that could never commit.

## Cause

[The check](restore-brings-back-given-up-ids.md) read only the first admin's copy of the access log, which lacked the loss. The anchors did not show that it was short, since changes that have only acts are not anchored.

## Fix

A node's anchored record now names the last shard that a loss has made, and those that are not yet released. A leader releases such a shard only once its node has anchored that.
`restore` takes from the old anchors any release that its log lacks. If they show a loss of which it knows nothing, it can't tell what was given up, and refuses without `--undo-losses`.

We first tried anchoring the release as a change of access. That only made the restore wait for a confirmation, since the anchors then held a number, and not what it stood for.

If the anchors are lost too, [nothing is left that records the loss](confirmed-restore-lacks-a-change.md).

## Test

`e2e.TestARestoreRefusesWhatAnotherAdminsLossHasGivenUp` and `rescue.TestTheAnchorsShowTheLossesThatTheLogLacks`. The wait for the anchors is in `shard.TestANewEpochIsReleasedOnlyOnceItsLeaderHasAnchoredThatMap`.

## Cost

After a loss, each anchored record is a few bytes longer. With an outdated `ca.register/`, even a harmless source from before the loss needs `--undo-losses`.
