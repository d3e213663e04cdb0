# A node's slightly slow clock makes a rollout's next region refuse

Status: open

**Found by:** Independent testing of the fix for [IDs from fast clocks](old-run-of-fast-id-overwrites-hotfix.md), which brought it.

**How it showed.** With one node 5 or 20 s slow, the second region's run refused objects that had not changed, and sent nothing.

**Cause.** The slow node dates the first run's commits before the ID. The next run takes that for an earlier release's run of an ID from a fast clock.

**Attempts.** That fix stays, since the bug that it mends is a wrong answer. A node can correct such a clock by as much as most clocks are certainly ahead or behind. That passed this test, but has yet to be run under the simulator's random faults, so it is not in.

**Test.** `scenario.TestASlightlySlowClockStopsNoRegion` is expected to fail.

Known issue: If a node's clock is some seconds slow, a rollout's next region can be refused, for objects that changed shortly before its ID was minted. Nothing is sent. Run a time service on every host, and give that region a new ID.
