# A running gateway still answered "lost" after the acknowledgement

Status: fixed

## Found by

Independent testing of the connectors.

## How it showed

After `reconcile --acknowledge-loss` on its state directory, a gateway that only read went on answering 503.

## Cause

A client read the log again only when it had something to write. The acknowledgement was also a hint, which was given up if a busy gateway kept the lock.

## Fix

A client reads the directory again before it reports a loss. A program is still told once, since it may have acted on the lost versions. The acknowledgement is synced, and is [set aside](settled-intent-swallows-next-change.md) like a drop if the lock can't be had.

## Test

`ledgerlock.TestARunningClientHearsOfAnotherProcessesAcknowledgement`.

## Cost

One look at the directory for each call that meets a loss, and one sync for an acknowledgement.
