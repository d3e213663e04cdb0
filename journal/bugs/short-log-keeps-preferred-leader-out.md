# With a very short log in memory, the preferred leader never got its group back

Status: fixed

**Found by:** The simulator's stories, with seeds 17 and 27.

**How it showed.** Another node had won the first election, and still led a minute later.

**Cause.** A leader keeps its group while a follower could catch up only from its log. Each such moment also began the preferred leader's 40 ticks of keeping up afresh.
With next to no log in memory, as only the simulator has, one entry on its way was enough.

**Fix.** That condition holds the handover back only while it lasts (`replica/handover.go`).

**Test.** `sim.TestThePreferredLeaderGetsItsGroupBackUnderLoad`.

**Cost.** None.
