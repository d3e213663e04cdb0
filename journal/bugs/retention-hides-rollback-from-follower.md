# A follower misses a rollback once a history retention has passed its cursor

Status: open

## Who found it

A review of the journal. It is what remains of [a bookmark's misjudgement](bookmark-misjudges-dropped-records.md).

## How it showed

In the simulator, after an admin's false word, the follower gets only a `dropped` gap, and keeps a version that no longer exists.

## Cause

A bookmark names records, and the retention has dropped those.

## Fix

We tried listing the index and time at which each leader began in the shard's state, and naming one in the bookmark. That made the test pass.
The first version also took a leader's round of reads for an entry, and the simulator found the replicas' states apart. The second passed 100 seeds, but has yet to be tested on real processes, so it was left out.

## Test

`TestAFollowerNoticesARollbackThoughARetentionHasPassedItsCursor` in `internal/testing/scenario` is expected to fail.

## Cost

None.

Known issue: After a rollback that an admin's word has let through, a follower whose cursor a history retention has passed gets only a `dropped` gap. Compare its heads with a listing.
