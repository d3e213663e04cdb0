# A `commit` that still read its input passed `reconcile`

Status: fixed

## Who found it

Independent testing of the clients.

## How it showed

A job crashed, and left `render | ledgerlock commit` running. The job started again, reconciled and committed. The old command then replaced that version.

## Cause

The command noted the object's mark only once it had all of its input.

## Fix

It notes the mark first. Its time-out still begins after the input. A library write that has to ask for new rights had the same gap, and now notes the mark before that wait.

## Test

`e2e.TestReconcileStopsACommitWhoseInputIsStillOnItsWay`. The wait for rights was found by reading, and has no test.

## Cost

The command opens its profile and state directory before it reads its input.
