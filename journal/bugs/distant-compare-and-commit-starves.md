# A distant loop of Head and Commit starves

Status: open

## Who found it

It was a known issue, and independent testing of the library showed it on real processes.

## How it showed

At a round trip of 120 ms, the loop never won in 30 s, beside a near writer that put every 20 ms.

Known issue: A distant client that loops over `Head` and `Commit` may never win against a near writer that commits more often than once in its round trip. Use `Update`, which gets a turn.

## Cause

A closed `Commit` starts no line, and keeps a turn for only 50 ms, since its caller need not come back.

## Fix

None was tried, for lack of time. A name that has been closed twice in a row could get a full turn, but each caller that then stops would hold up the others.

## Test

`TestDistantCompareAndCommitGetsItsTurn` in `internal/testing/scenario` is expected to fail.

## Cost

None.
