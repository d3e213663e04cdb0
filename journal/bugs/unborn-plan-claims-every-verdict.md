# A plan dated a child's verdicts by its parent's log

Status: fixed

**Found by:** Independent testing of [an earlier fix to that plan](unborn-plan-counts-parents-entries.md).

**How it showed.** With a salvage of the parent, `accept-loss` said that it had every verdict up to 03:12:14. It then gave up five versions that the child had confirmed at 03:12:09.

**Cause.** That was the date of the parent's last record, and a parent goes on deciding after a split. The plan also counted the missing entries from the parent's index. The plan of `restore` had the same sentence.

**Fix.** For a part with another shard's log, both plans say that all of the shard's own verdicts are missing. The JSON of `accept-loss` has `backup_shard`, whose log `backup_index` counts.

**Test.** `ledgerlock.TestAPlanDoesNotMeasureAChildByItsParentsLog`, in `cmd/ledgerlock`.

**Cost.** None.
