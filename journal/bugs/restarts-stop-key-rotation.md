# Keys never rotate while every node restarts often

Status: open

**Found by:** A reading of the scheduler, and then independent testing of the fixes to key deadlines. The second release has it too.

**How it shows.** With a period of 20 s, and no node that ran for half of that, all 44 commits in 130 s used generation 1.

**Cause.** A scheduler that has just started waits at least half a period, since it does not trust the wall clock. The shards still hear from it, so their keys never count as overdue.

**Fix.** None has been tried.

**Test.** `scenario.TestKeysRotateThoughEveryNodeRestartsOften`, which is expected to fail.

Known issue: If every node of the control group restarts within each half of the rotation period, 5 minutes by default, keys do not rotate and commits go on under the old one. Run `ledgerlock keys rotate` meanwhile.
