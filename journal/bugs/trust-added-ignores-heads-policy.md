# An agent that was given --trust did not read the policy of the version that it ran

Status: fixed

**Found by:** Independent testing of the agent.

**How it showed.** A removed approver still counted, and a final version barred nothing, until the next version.

**Cause.** Only a new version's approval was read.

**Fix.** The agent fetches the approval of each version that it runs, or would go back to, and has no rank for. No candidate has its turn before that. Offering the head again would have missed a head that has moved.

**Test.** `agent.TestNoLiarGetsPastTheApprovers`, whose flags now change at a restart.

**Cost.** One fetch, once.
