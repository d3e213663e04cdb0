# A write that was still running committed after `reconcile` had said that none could

Status: fixed

## Who found it

Independent testing of the state directory.

## How it showed

A program sent its gateway a write in an outage, died, and ran `reconcile`. It made the change again, and the gateway's copy then committed too.
A paused `commit`, whose state directory had been restored, woke after `reconcile` and replaced a newer version.

## Cause

A fence stops requests, but a running `Put` fetches the new fence and makes another. `reconcile` could stop only the writes whose intents it found. One that still waited for keys had none, and a restore took the other's.

## Fix

Each `Open` writes a random mark for its object to the state directory, before and after it takes the fence. A write notes the mark before its first wait, and compares it under the directory's lock whenever it saves a request. If it differs, the write closes its ID.
The `Open` writes the mark after any restore, so none can hide it. A writer that holds the lock also checks that the log's name still leads to its file.

The command notes the mark before it mints an ID, and the gateway before it reads the body. A request may be older still, if it waited in the socket of a paused gateway. That has [an entry of its own](gateway-write-waits-out-reconcile.md).
An `Open` that can't store its mark waits until no process holds the lock that shows a write under way.
A write that begins during the `Open` can still commit just behind its fence. `reconcile` then printed that version, and called a lower one final. An `Open` that settles such a version now takes the fence again.
The closure at first had `ErrFenced` as its cause, which the independent record found unexpected in a write without a session. It has none now.

Two other designs were rejected. Recording each write's ID before its first wait fails after a restore, and a write may have no ID yet. Closing a write that any `Open` has refused would also close one that began later with an old hint, and another client's.
A process with another state directory counts as another client.

## Test

`ledgerlock.TestNoWriteThatBeganBeforeAnOpenCommitsAfterIt` and the others in `opens_test.go`, `intent.TestAWriterThatHoldsTheLockOfARestoredDirectorySeesAnOpenInTheNewOne`, `gateway.TestAWriteThatWaitedInItsSocketDoesNotFollowAnOpen` and `e2e.TestReconcileStopsAGatewayWriteWhoseBodyIsStillOnItsWay`.

## Cost

An `Open` appends two records without a sync, and needs the directory's lock, so it waits for a process that is paused with that. A process holds a file lock while it has writes under way. Release 0.4 passes over the new record, so its running writes are not stopped.
