# A check under sudo passed a bad version if the agent could not read an included file

Status: fixed

**Found by:** An independent tester, on real processes.

**How it showed.** The copy had an empty file or directory in its place.

**Cause.** The agent took the check to have its own rights.

**Fix.** The copy has a link to the real entry there.

**Test.** `agent.TestWhatRootLeavesStopsNoCheckOrChangeOfTheUser`.

**Cost.** None.
