# Going back opened up a directory that had been closed during the trial

Status: fixed

**Found by:** An independent tester of the fixes, on real processes. No release has it.

**How it showed.** It had mode 0755 again.

**Cause.** The displaced directory came back with its old access.

**Fix.** It first gets the access that the kept one has.

**Test.** `agent.TestGoingBackKeepsADirectoryClosedThatWasClosedDuringTheTrial`.

**Cost.** None.
