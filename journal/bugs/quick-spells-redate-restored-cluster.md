# Each quick spell of slow disks makes a restored cluster refuse reads

Status: fixed

**Found by:** Independent testing of the fix for [a first ID that was too old](first-id-after-restore-is-too-old.md), which brought it.

**How it showed.** A restored cluster had taken no write. Its syncs took 200 ms for 12 s and were quick for 3 s, again and again. It served no read for 50 to 58 s of 105. Without that fix it was 2 to 21 s, and 29 s in the second release.

**Cause.** Six quick calls to the control group count as a recovery, so the cluster takes a new date. That runs on disks that are slow again.

**Attempts.** None. Asking for a longer quick spell only moves the limit, and a first write within that spell has its ID called too old. We kept the fix, since one write ends this bug for good.

**Fix.** A restored cluster takes its date [once](../ending-a-cluster.md), and the repeated dating is deleted.

**Test.** `scenario.TestARestoredClusterKeepsServingThroughQuickSpellsOfItsDisks` was the expected failure, and now asserts the promise.
