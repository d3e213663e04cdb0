# An appliance that was cut off installed a scheduled change that had been reverted

Status: fixed

**Found by:** Independent testing of the agent.

**How it showed.** A version waited for its window, the link went down, and the rollout was reverted. The agent installed the version when the window opened.

**Cause.** Only an agent with `--confirm-within` asked whether the version was still the head, and even that one installed once-good contents while cut off.

**Fix.** Every install first reads the head, on the connection that is open. See [the decision](../agent-believes-its-file.md).

**Test.** `agent.TestAScheduledVersionIsNotInstalledWhileTheClusterIsOutOfReach`, and a rule of the search.

**Cost.** One read for each install. A version that arrives just before a cut now waits for the heal, even if it is a revert.
