# A restore of the state directory right after `reconcile` frees a paused gateway's write

Status: open

## Who found it

Independent testing of the fixes.

## How it showed

A gateway was paused through a `reconcile` and a restore of its state directory. A dead program's write in its socket then committed.

## Cause

The mark in the log is the only trace of the `Open`, and the restore takes it before the gateway has read it. The log then has the very bytes that the gateway last read.
A directory that is replaced also takes the gateway's lock with it. So the next `reconcile` does not wait for the gateway, and a write within 100 ms after it may get one needless 503.

## Fix

None has been built. A gateway could count the loss of its lock file as an `Open` of every object. That would miss a restore that rewrites the files in place.

## Test

`ledgerlock.TestAPausedGatewaySeesAnOpenThatARestoreHasErased` is expected to fail.

## Cost

None.
