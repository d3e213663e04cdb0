# A Put on a slow link starves beside a frequent writer

Status: fixed

## Who found it

Independent testing of the library.

## How it showed

A `Put` of 1 MiB at 1 Mbit/s was unknown after 80 s and 10 MiB, beside a writer that committed every 2 s.

## Cause

Each attempt sends all the contents again, and a turn lasts at most 5 s. It lapses during the upload, and the attempt arrives stale.

## Fix

The client's node keeps the ciphertext of a refused attempt that took 500 ms or more to arrive, and the next attempt refers to it. That attempt is small, so it arrives within its turn.
The node puts the ciphertext back before anything else sees the request, so the log, the intent and the leader's checks are unchanged.

A turn that lasted for the upload would let one trickling client hold an object. So the limit of 5 s stays for an `Update`, whose contents differ in each attempt: see [slow-update-outlasts-its-turn](slow-update-outlasts-its-turn.md).

## Test

`TestPutOnASlowLinkGetsItsTurn` and `TestAttemptIsSentWholeIfItsCiphertextIsNoLongerKept` in `internal/testing/scenario`.

## Cost

A connection holds the ciphertext against its byte budget for about 10 s after such a refusal. The protocol has two new fields.
