# A `chmod -R` or a hard-link copy of the state directory closes a running write

Status: open

## Who found it

Independent testing of [the fix that caused it](restore-erases-reconciles-mark.md).

## How it showed

A `commit` waited for its input during a `cp -al` of its state directory, and was then closed as `resolved`. A gateway answered 503 once. Every verdict was true. Release 0.4 commits both.

## Cause

The stamp is the change time of `intents.log.lock`. A new link, mode or owner changes that too, and so looks like a restore.

## Fix

None has been built. The time of the last write would not change then, but a restore in place can put it back, and so hide an `Open`.
The stamp stays, since without it a write can commit after `reconcile` has said that none can.

## Test

`intent.TestAChangeOfModeStopsNoWrite` is expected to fail.

## Cost

The closed change needs a new ID.
