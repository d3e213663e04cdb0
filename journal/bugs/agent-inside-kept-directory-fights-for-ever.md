# An agent whose file lay in another agent's directory fought it for ever

Status: fixed

**Found by:** Independent testing of the agent.

**How it showed.** Each undid the other once a second, and both showed as current.

**Cause.** A claim covered only the path's own name.

**Fix.** A claim fails within a directory that is claimed, at the start and at each look. The agent of a directory refuses to start while a path within it is claimed.

**Test.** `agent.TestOnlyOneAgentKeepsAPathWithinADirectory`.

**Cost.** None.
