# `reconcile` skips the versions that a gateway of release 0.3 has committed

Status: open

## Who found it

Independent testing of the clients.

## How it showed

After 0.3's gateway had committed three versions, the first `reconcile` on its state directory listed none. The gateway had reported each to its caller.

## Cause

There were two. Release 0.3 stored a Go program's cursor with the heads, and later releases took that for the command's. And its gateway, being part of the command, moved the command's own cursor.

## Fix

The program's cursor is no longer read, which fixes the first.

The second has no fix that keeps the promise. That gateway wrote the same record as a `reconcile` that has printed those versions, in 0.3 or 0.4. Ignoring the record would make every upgraded client list all its versions again.
To list everything once, run `reconcile` with a new `--state`.

## Test

`intent.TestOnlyTheCommandsCursorOfAnEarlierReleaseIsKept` shows the first. `intent.TestTheCursorOfAnEarlierGatewayIsNotTheCommands` is expected to fail.

## Cost

On a directory of release 0.1, the first `reconcile` may list every version again.
