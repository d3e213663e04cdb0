# `reconcile` skipped the versions that a program of release 0.3 had seen

Status: fixed

## Who found it

Independent testing of the clients.

## How it showed

After 0.3's gateway had committed three versions, the first `reconcile` on its state directory listed none.

## Cause

Release 0.3 stored a program's cursor with the heads, and later releases took that for the command's.

## Fix

That field is no longer read. We had first left it, in the belief that 0.3's command used the same field. It has had a record of its own since release 0.2.

## Test

`intent.TestOnlyTheCommandsCursorOfAnEarlierReleaseIsKept`.

## Cost

On a directory of release 0.1, the first `reconcile` lists every version again. Where release 0.4 has already copied a program's cursor into the command's record, nothing tells the two apart.
