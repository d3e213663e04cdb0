# A fast clock at one restore gave a second verdict at the next

Status: fixed

## Who found it

We knew of it, and had documented it. Independent testing of the recovery tools showed it on real processes.

## How it showed

`restore` ran on a machine whose clock was an hour fast, and that cluster committed an ID. The backup was restored again on a right clock. An hour later, the second cluster signed a closure of that ID.

## Cause

`restore` took the first date from its own clock, and a date never falls. So the first cluster decided IDs that were dated an hour past the second cluster's floor.

## Fix

`restore` now gives only a least date: the backup's, or its own clock if that is earlier. The nodes raise it to the cluster's time before they serve, as they did already.
So a backup that an earlier release dated by a fast clock is no longer refused.

A cluster whose date is ahead of its time serves nothing until that has caught up, and says why. That covers nodes whose clocks are all behind the backup, folders that an earlier release wrote on a fast clock, and backups of a cluster that was dated so.

We first rejected dating by the backup, since the admin's clock also guarded against new nodes whose clocks are all slow. No ID is safe under both readings: if the admin is right, the old cluster may have decided any ID below the admin's floor, and if the nodes are, a later restore may decide any above theirs.
The nodes outnumber the admin, and `accept-loss` trusts the cluster's time in the same way. A restore now relies on most of the new nodes' clocks being right.

## Tests

`scenario.TestAFastClockAtOneRestoreGivesNoSecondVerdictAtTheNext`, `scenario.TestABackupThatIsDatedAheadIsRestored` and `scenario.TestARestoredClusterWaitsWhileItsTimeIsBehindItsBackup`. Each failed before.

## Cost

A restored cluster waits for as long as its clocks are behind its date. Nothing else was measured.
