# A follower was told to forget a shard's history, though nothing was lost

Status: fixed

## Who found it

Independent testing of release 0.5.

## How it showed

A follower was away while a history retention passed its cursor, and its shard had over 512 elections. It got a `rewind` from entry 0. One that obeyed deleted versions which the retention had dropped, and which never came again.

## Cause

The shard could no longer tell whether it had been rolled back behind the cursor, and reported that doubt as a loss.

## Fix

The doubt is a gap of its own, `unchecked`, and the follower goes on from its cursor. Cursors have not changed. An archive still starts a new base in that case.

## Test

`ledger.TestAFollowerThatHasOutlastedTheTenuresIsToldThatAndNotOfALoss`.

## Cost

A follower of release 0.5 shows the gap as `unknown`.
