# A rollout went on after its change had been taken back

Status: fixed

## Who found it

Independent testing, on real processes.

## How it showed

A run was watching its canary when the pipeline shipped the earlier files again. That run skipped the rest as unchanged, the first then changed them, and both exited 0.

## Cause

An `applied` vouched for its wave whatever had replaced the version. A first run never looked at its unchanged objects again.

## Fix

Only a head vouches, and only in its wave's first ring. A run stops as `withdrawn` once a later rollout has put any object's earlier contents back. Each run ends by listing its unchanged objects again.
A later rollout that ends before this one's first commit has taken nothing back, and stops nothing.
A second round of testing took the change back under a new approval, so the files are compared, and not the envelopes.

## Test

`scenario.TestANewApprovalOfTheEarlierFilesTakesARolloutBack`, `scenario.TestARolloutStopsOnceALaterOneHasTakenItBack`, `scenario.TestACanaryThatHasMovedOnVouchesForNoWave`, `scenario.TestARunCountsAnUnchangedObjectThatMovesMeanwhile`, `scenario.TestALaterRingsCommitDoesNotVouchForTheCanaries`

## Cost

One more listing for a run with unchanged objects, and up to three reads for each committed object that has moved on.
