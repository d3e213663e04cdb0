# A restore brought back an ID that a restore by release 0.4 had given up

Status: fixed

## Who found it

Independent testing of the fixes to recovery.

## How it showed

Release 0.4 restored Monday's backup. This release then restored Tuesday's with no warning, and an ID that could never commit was `committed`.

## Cause

[The check](restore-brings-back-given-up-ids.md) goes by what each restore has kept, which that release did not record.

## Fix

A restore without that record may have given up anything, so every source of the cluster that it replaced needs `--undo-losses`. The admin log has that restore's date, but a salvage and its combination with a backup share one.

## Test

`lineage.TestARestoreThatDidNotRecordWhatItKeptMayHaveGivenUpAnything`.

## Cost

The flag is needed even for the source that release 0.4 used.
