# A repeated `delete` said `not_found`, though its own ID had made the deletion

Status: fixed

## Who found it

Independent testing of the commands.

## How it showed

Of four overlapping runs of one `delete --id-file`, about one exited 1.

## Cause

A run looked its ID up, and then read the head. Another run could commit in between, and its deletion passed for somebody else's.

## Fix

A run with an ID that finds no contents looks the ID up again, after that read.

## Test

`ledgerlock.TestADeletionThatAnotherRunOfItsIDHasJustMadeGetsThatReceipt`.

## Cost

One more round trip before such a `not_found`.
