# A read-only client could not acknowledge a loss

Status: fixed

## Found by

Independent testing of backups and recovery.

## How it showed

`reconcile --acknowledge-loss` failed with "may not write", and `get` went on failing.

## Cause

The command found the loss by opening the object.

## Fix

It finds the loss with a read. If the profile may not open the object, the command says so and exits 0.

## Test

`e2e.TestAClientThatMayOnlyReadAcknowledgesALoss`.

## Cost

One more read, with that flag.
