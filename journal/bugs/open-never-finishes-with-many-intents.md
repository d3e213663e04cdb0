# Open never finished on an object with many intents

Status: fixed

## Found by

Independent testing of the library and its commands.

## How it showed

With 150 intents and a round trip of 300 ms, `Open` and `reconcile` failed after 30 s, every time at about the same intent.

## Cause

They resolved one intent in each round trip, and each try began again at the first.

## Fix

They resolve 1,024 at a time. They still drop none until they can report them all, so the link must carry all the answers within the caller's time.

## Test

`ledgerlock.TestOpenResolvesManyIntentsInAFewRoundTrips`.

## Cost

Up to 1,024 goroutines for the length of the call.
