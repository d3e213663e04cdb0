# On slow disks, an ID from before a restored cluster's first write is too old

Status: open

**Found by:** Independent testing of the operator's tools.

**How it showed.** With syncs of 150 or 300 ms, a restored cluster's first `commit --id $(ledgerlock id)` was too old to tell.

**Cause.** [Slow disks may hide another restore](restored-cluster-waits-for-quick-disks.md), so the first write takes a new date. The other restore may have decided any ID from before that date.

**Attempts.** None. The answer is the only safe one for that ID. To avoid it, minting an ID would have to make the date final, which only a write does.

**Test.** `scenario.TestAFreshIDIsNotTooOldForARestoredClusterOnSlowDisks` is expected to fail.

Known issue: While a restored cluster's syncs take about 150 ms or more, an ID from `ledgerlock id` or `NewID` that was made before its first write is too old to tell. No verdict is wrong. Make one write without an ID first.
