# A backup that gave up deleted another's finished backup

Status: fixed

## Who found it

Independent testing of the recovery tools.

## How it showed

A plain backup waited for a shard, and a salvage was written to the same directory meanwhile. When the first timed out, it emptied the directory.

## Cause

The command checked once that the directory was empty, took no lock, and removed every file on any error.

## Fix

It locks the directory, checks again after its wait that it is empty, and removes only the files that it wrote (`internal/operator/rescue/dir.go`).

## Test

`scenario.TestABackupThatWaitsHoldsItsDirectory` and `scenario.TestABackupThatGivesUpRemovesOnlyItsOwnFiles`.

## Cost

A second command on the same directory is refused.
