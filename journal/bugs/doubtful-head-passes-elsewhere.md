# An extraction, a revert and release 0.5 took a doubtful head for the last

Status: fixed

## Who found it

An independent test of [doubtful heads](salvage-cannot-see-a-version-without-a-trace.md), before their release.

## How it showed

A salvage had lost every trace of version 2. `backup extract` gave version 1 as the head. After a rollout, a revert committed version 1's contents, and said `reverted`.
The salvage had format 4, so release 0.5 could restore it, and knows of no doubt.

## Cause

Only the shard withheld the head. A rollout's commit ends the doubt, and nothing recorded that there had been one.

## Fix

`backup extract` needs a `--version` for such an object. A plan marks it, and a revert leaves it alone as `damaged`.
A backup's manifest has format 5 if a part has both remade heads and holes, which every new doubt needs, or if feature level 4 is in use. Other backups keep format 4, so that a cluster can go back to 0.5 with them. An archive's segments have format 2 from level 4 on, since 0.5 would restore those too. A restore by this release always starts at level 4.

## Test

`scenario.TestExtractTakesNoDoubtfulHeadForTheLast`, `scenario.TestARevertPutsNoDoubtfulHeadBack`, `scenario.TestAnArchiveShutsThePreviousReleaseOutOnceTheUpgradeIsFinished` and `backup.TestThePreviousReleaseIsKeptFromABackupThatItWouldRestoreWrongly`.

## Cost

A revert by release 0.5 ignores the mark in the plan, and an archiver of 0.5 still writes format 1.
