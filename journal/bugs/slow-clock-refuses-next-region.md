# A node's slightly slow clock made a rollout's next region refuse

Status: fixed

**Found by:** Independent testing of the fix for [IDs from fast clocks](old-run-of-fast-id-overwrites-hotfix.md), which brought it.

**How it showed.** With one node 5 or 20 s slow, the second region's run refused objects that had not changed, and sent nothing.

**Cause.** The slow node dated the first run's commits before the ID. The next run took that for an earlier release's run of an ID from a fast clock.

**Fix.** The node [corrects its clock](slow-clock-overwrites-hotfix.md), at the cost that is given there. Where it [can't](uncorrected-clock-overwrites-hotfix.md), the run may still refuse.

**Test.** `scenario.TestASlightlySlowClockStopsNoRegion`.
