# local hold on a file within a kept directory held nothing

Status: fixed

**Found by:** Independent testing of the agent.

**How it showed.** It said "is held", and the agent wiped the edit.

**Cause.** It looked only at the path itself.

**Fix.** `hold`, `retry` and `release` refuse such a path, and name the directory. The record's mirror shows that even while its agent is down.

**Test.** `agent.TestOnlyOneAgentKeepsAPathWithinADirectory`.

**Cost.** None.
