# `reconcile` skipped the versions that a gateway of release 0.3 had committed

Status: fixed

## Who found it

Independent testing of the clients.

## How it showed

After 0.3's gateway had committed three versions, the first `reconcile` on its state directory listed none. The gateway had reported each to its caller.

## Cause

There were two. Release 0.3 stored a Go program's cursor with the heads, and later releases took that for the command's. And its gateway, being part of the command, moved the command's own cursor.

## Fix

Neither is read any more. That gateway wrote the same record as a `reconcile`, and later releases copied it, so the command's cursor now has a record of a new kind.

## Test

`intent.TestNoCursorOfAnEarlierReleaseIsTheCommands`.

## Cost

The first `reconcile` of each object after the upgrade lists every version again, as it does after a restore of the state directory.
