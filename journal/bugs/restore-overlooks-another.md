# A restore overlooks an earlier one if nothing that it can reach knows of it

Status: open

## Who found it

A review of the journal.

## How it showed

The original's machines are gone. One admin restores, and another restores again from a copy of the admin's directory that is older than the first restore. Both give `--old-cluster-is-off`, and both clusters serve.

## Cause

Only the old anchors and the admin's directory record a restore. The second one can reach neither record. Anchors that still run 0.4 record only the first restore that retired them, which may be a killed one.

## Fix

None is possible for the whole kind. The second restore sees exactly what it would see if there had been no first, so it could refuse only by refusing every restore. We considered a mark beside the source. A source may be read-only or a copy, and two restores need not share one. If the old anchors can't be reached, the plan says that it is unknown whether there has been another restore. Clients that hold a proof from one cluster refuse the other.

## Test

`e2e.TestARestoreNoticesAnotherThoughTheOldAnchorsAreGone` is expected to fail.

## Cost

None.
