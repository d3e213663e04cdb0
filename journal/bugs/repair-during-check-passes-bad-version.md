# A repair during a check made the check judge the old files

Status: fixed

**Found by:** Independent testing of the agent.

**How it showed.** A stray file appeared while a slow check ran. A broken version was applied, and a file of the check's reached the real directory.

**Cause.** The repair exchanged the directory that the check's copy was mounted over.

**Fix.** The agent kills such a check before any write, and voids one whose path someone else has replaced. Repairs wait for the next run, so a directory that keeps drifting can't starve the check.

**Test.** `agent.TestARepairStopsACheckOverTheRealPathAndWaitsForItsNextRun`.

**Cost.** A second repair waits for the check.
