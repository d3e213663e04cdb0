# On slow disks, an ID from before a restored cluster's first write is too old

Status: fixed

**Found by:** Independent testing of the operator's tools.

**How it showed.** With syncs of 150 or 300 ms, a restored cluster's first `commit --id $(ledgerlock id)` was too old to tell.

**Cause.** [Slow disks may hide another restore](restored-cluster-waits-for-quick-disks.md), so the first write takes a new date. The other restore may have decided any ID from before that date.

**Attempts.** None. The answer is the only safe one for that ID. To avoid it, minting an ID would have to make the date final, which only a write does.

**Fix.** A restored cluster takes its date [once](../ending-a-cluster.md), and the repeated dating is deleted. No ID can be minted before that date.

**Test.** `scenario.TestARestoredClusterServesOnSlowDisks` commits an ID that was minted before the first write.
