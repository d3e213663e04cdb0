# `reconcile` kept failing if only its cursor remembered a lost version

Status: fixed

## Who found it

Independent testing of the state directory.

## How it showed

After a bit had flipped in a head's record, and a restore had lost that version, `reconcile --acknowledge-loss` exited 1 every time.

## Cause

Only the acknowledgement of a proof cleared the cursor, and the proof was gone.

## Fix

A cursor that is not in the chain is reported as a loss. With `--acknowledge-loss` it is cleared, and all versions are listed.

## Test

`e2e.TestReconcileGetsPastALostVersionOfWhichOnlyItsCursorIsLeft`.

## Cost

None.
