# An Update on a slow link outlasts its turn

Status: open

## Who found it

It is what remains of [a Put that starved on a slow link](slow-link-put-starves.md).

## How it showed

In the simulator, an `Update` whose upload takes 7 s never commits beside a writer that commits every 2 s.

## Cause

Its contents depend on the head, so each attempt must read and upload afresh, and nobody else may commit meanwhile. A turn lasts at most 5 s.

## Fix

None is possible that keeps the other writers' bound. Either they wait for the whole transfer, however slow it is, or the `Update` loses.
Keeping the ciphertext, which mends a `Put`, does not help, since the next attempt has other contents.

## Test

`TestUpdateOnASlowLinkGetsItsTurn` in `internal/testing/scenario` is expected to fail.

## Cost

None.

Known issue: An `Update`, or a loop of `Commit`, whose download and upload take over 5 s never commits while another writer changes the object during each attempt. Give it a deadline, and keep such contents small or in an object of their own.
