# Each quick spell of slow disks makes a restored cluster refuse reads

Status: open

**Found by:** Independent testing of the fix for [a first ID that was too old](first-id-after-restore-is-too-old.md), which brought it.

**How it showed.** A restored cluster had taken no write. Its syncs took 200 ms for 12 s and were quick for 3 s, again and again. It served no read for 50 to 58 s of 105. Without that fix it was 2 to 21 s, and 29 s in the second release.

**Cause.** Six quick calls to the control group count as a recovery, so the cluster takes a new date. That runs on disks that are slow again.

**Attempts.** None. Asking for a longer quick spell only moves the limit, and a first write within that spell has its ID called too old. We kept the fix, since one write ends this bug for good.

**Test.** `scenario.TestARestoredClusterKeepsServingThroughQuickSpellsOfItsDisks` is expected to fail.

Known issue: Until its first write, a restored cluster on slow disks refuses reads for some seconds each time that the disks have been quick for a moment. Nothing is lost. Make a write.
