# A closed client's error was not always ErrClientClosed

Status: fixed

## Found by

Independent testing of the library and its commands.

## How it showed

After `Close`, a write with an ID, `Resolve`, `InDoubt` and any first call failed with "the state directory is closed".

## Cause

The state directory had an error of its own.

## Fix

The client closes the directory with `ErrClientClosed`, which then ends its later uses.

## Test

`ledgerlock.TestEveryCallOfAClosedClientSaysSo`.

## Cost

None.
