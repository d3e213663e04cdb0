# Release 0.6 restored a backup of feature level 5, and gave a doubted ID its receipt again

Status: fixed

## Who found it

Independent testing of the new level, before its release.

## How it showed

A cluster had verdicts in doubt. The command of 0.6 restored its backup, and the result served a given-up version as the head.

## Cause

The choice of a backup's format by the feature level had been deleted, as code for release 0.5. It is needed for every new level.

## Fix

`pb.CopyFormat` gives backups and archives the newest format once this build's level is in use. A restore puts that level in use, since the seeds of any source may get such doubts.

## Test

`backup.TestThePreviousReleaseIsKeptFromABackupThatItWouldRestoreWrongly`, `scenario.TestARestoredClusterUsesThisBuildsLevel` and `scenario.TestAnArchiveShutsThePreviousReleaseOutOnceTheUpgradeIsFinished`.

## Cost

None.
