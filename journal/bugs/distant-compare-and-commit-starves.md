# A distant loop of Head and Commit starves

Status: fixed

## Who found it

It was a known issue, and independent testing of the library showed it on real processes.

## How it showed

At a round trip of 120 ms, the loop never won in 30 s, beside a near writer that put every 20 ms.

## Cause

A closed `Commit` starts no line, and keeps a turn for only 50 ms, since its caller need not come back.

## Fix

The client notices a `Commit` or an `Open` that comes right after a `Commit` on that object has lost a race, and says in the request that its caller persists.
If that commit is closed too, the leader gives it a full turn, sized by the caller's own pause. So the third try wins. A caller that does not try again at once asks for nothing, and holds nobody up. See also [closed-commits-hold-the-object](closed-commits-hold-the-object.md).

## Test

`TestDistantCompareAndCommitGetsItsTurn` and `TestCommitsThatAreNotTriedAgainHoldNobodyUp` in `internal/testing/scenario`.

## Cost

Near writers wait about two of the distant round trips for each such win. A loop that stops after its second closure or a later one holds them up for one turn. The protocol has one new field.
