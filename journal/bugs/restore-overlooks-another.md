# A restore overlooks an earlier one if nothing that it can reach knows of it

Status: fixed

## Who found it

A review of the journal.

## How it showed

The original's machines are gone. One admin restores, and another restores again from a copy of the admin's directory that is older than the first restore. Both give `--old-cluster-is-off`, and both clusters serve.

## Cause

Only the old anchors and the admin's directory record a restore. The second one can reach neither record. Anchors that still run 0.4 record only the first restore that retired them, which may be a killed one.

## Fix

We first held that none was possible, and rejected a mark beside the source, since sources get copied. The admins' record has one address, which the source names. [A restore claims its next number](../one-decision-for-a-restore.md), so the second one is shown the first, and must end that too.

## Test

`e2e.TestARestoreNoticesAnotherThoughTheOldAnchorsAreGone` and `rescue.TestNoInterleavingOfAdminsLetsTwoClustersServeOrUndoesAChange`.

## Cost

A restore needs the record, or the admin's statement that it is lost.
