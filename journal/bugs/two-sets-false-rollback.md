# With two sets of anchors, `resume` called an honest power cut a rollback

Status: fixed

## Who found it

Independent testing, on real processes, before release 0.7.

## How it showed

One site lost power, an admin enrolled a name, the other site lost power, and the first returned. `resume` gave no token, and advised a salvage. The evidence above any veto of the record also said that the record showed no rollback.

## Cause

[The comparison with the record](resume-ignores-the-record.md) took the newest map of the anchors that answered for the newest of all. A change gets into the record once any one set has anchored it.

## Fix

The node's plan says whether a set has too few answers. What the record alone has is then no veto, and the evidence names it as `UNKNOWN`. The evidence says that the record shows no rollback only if the disks have all of it.

## Test

`deploy.TestTheRecordProvesARollbackOnlyIfEverySetAnswers`, `resume.TestTheReachIsPartialWhileASetHasTooFewAnswers` and `e2e.TestAfterSnapshotsOfEveryDiskTheRecordVetoesResume`.

## Cost

While a set is silent, the record vetoes no real rollback either, since the two look alike.
