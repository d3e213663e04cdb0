# Snapshots from before the finish take an upgraded cluster back to level 1

Status: fixed

## Who found it

Independent testing of the upgrade, before release 0.4. A review of the journal found what the first fix had left.

## How it showed

Every `data/` was saved just before `finish-upgrade`, and a commit was confirmed after it. All hosts then rebooted on those snapshots. The cluster served the old contents, and asked for no word.
Until an upgrade was finished, snapshots of more anchors than the budget lost commits too, and 0.4 noticed fewer copies than 0.3 had.

## Cause

An anchor on a disk of feature level 1 answered nodes at once, by that level's rule.

## Fix

The first fix had each anchor record the finish in its folder. A snapshot of the whole host took that back too, and a read-only folder never had it.
The rule of level 1 is now deleted. Such a disk starts cold, whatever the map's level. Nothing can tell the first start after an upgrade from a snapshot of that moment, so it takes an admin's word, and never `auto_resume`'s. If any machine shows that the cluster has run since, the disk counts as a copy. So does one that 0.3's marks or counter expose.

## Test

`anchor.TestDisksOfLevel1ServeOnlyAfterAWordEachTime`, `TestWhatLevel1KnewOfACopyIsEvidence`, `resume.TestDisksOfLevel1NeedAnAdminAndCountAsCopiesAfterTheUpgrade` and `scenario.TestSnapshotsGiveNoAnswerBeforeAnUpgradeIsFinished`.

## Cost

An upgrade from level 1 stops every machine, needs one `resume`, and can't go back to 0.3.
