# Close hung while another process had the state directory

Status: fixed

## Found by

Independent testing of the library and its commands.

## How it showed

With a `Put` waiting for a stopped process's lock, neither it nor `Close` returned.

## Cause

The writer waited for the lock for as long as any save did, and `Close` waited for the writer.

## Fix

Once the directory is closed, the writer gives up within 250 ms, and the saves fail with `ErrClientClosed`. Drops are [set aside](settled-intent-swallows-next-change.md), so they need no lock either.

## Test

`ledgerlock.TestCloseEndsAWriteThatWaitsForTheStateDirectory`.

## Cost

None.
