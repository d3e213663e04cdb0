# One agent's check made another reject a good version

Status: fixed

**Found by:** An independent tester of the fixes, on real processes. No release has it.

**How it showed.** "still has the former directory mounted", and the process was the other agent's check.

**Cause.** A check's view mounts the entries beside a file that does not exist yet.

**Fix.** The look at the mounts passes over the views of checks.

**Test.** `agent.TestAnotherAgentsCheckFailsNoVersion`.

**Cost.** None.
