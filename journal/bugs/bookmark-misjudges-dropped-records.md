# A history retention could hide a rollback from a follower, or pass for one

Status: fixed

**Found by:** The first was a stated limit. The second came from asking what the absence of a record had proved when the bookmark was made.

**How it showed.**

- A rollback took a version that a follower had been given. The horizon then moved past the marked record, but not past the cursor. The follower went on with no error and no gap.
- A follower or an archiver got its bookmark from a leader that had dropped an old closure. The next leader had yet to drop it, and took it for a record of another history. The follower ended with `rolled_back` on a sound cluster.

**Cause.** The check excused any absence before the horizon, and no presence. But a retention keeps each object's last receipt or state, and each replica drops the rest in its own time.

**Fix.** A bookmark also names the shard's last receipt or state, which must be there until the horizon passes the cursor. It records its maker's horizon too, and only what that maker would have seen counts against it.

**What was left.** Once the horizon had passed the cursor, both marks could be gone. [A later fix](retention-hides-rollback-from-follower.md) covers that.

**Test.** `ledger.TestARetentionHidesNoRollbackFromACursorThatItHasNotPassed`, `ledger.TestARecordThatOnlyAnotherReplicaHasDroppedIsNoSignOfARollback`.
