# A Put on a slow link starves beside a frequent writer

Status: open

## Who found it

Independent testing of the library.

## How it showed

A `Put` of 1 MiB at 1 Mbit/s was unknown after 80 s and 10 MiB, beside a writer that committed every 2 s.

Known issue: A write whose upload takes over 5 s never commits while another writer changes the object during each attempt, and it uploads its contents again each time. Give it a deadline, and keep such contents small or in an object of their own.

## Cause

Each attempt sends all the contents again, and a turn lasts at most 5 s. It lapses during the upload, and the attempt arrives stale.

## Fix

None was tried, for lack of time. A turn that lasted for the upload would let one trickling client hold an object. An attempt could instead refer to the ciphertext of the refused one, which needs a new kind of request.

## Test

`TestPutOnASlowLinkGetsItsTurn` in `internal/testing/scenario` is expected to fail.

## Cost

None.
