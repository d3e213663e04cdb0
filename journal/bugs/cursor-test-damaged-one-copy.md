# A test of `reconcile` damaged only one copy of a head

Status: fixed

## Who found it

One run of the whole CI on a loaded machine.

## How it showed

`e2e.TestReconcileGetsPastALostVersionOfWhichOnlyItsCursorIsLeft` failed, because the client still had its proof of the lost version. What it said was true.

## Cause

The state directory is written in the background. If that happens between a receipt and the move of the cursor, the head is stored twice, and the test flipped a bit only in the first copy. We found that by reading, and did not see it fail again.

## Fix

The test damages every copy but the cursor's.

## Test

The same.

## Cost

None.
