# The approved revert of a final change waited for the window

Status: fixed

**Found by:** Independent testing of the agent.

**How it showed.** It was reported as scheduled, while the harmful version ran.

**Cause.** The agent looked for the earlier contents in its list, from which a final change removes them.

**Fix.** [Each entry records what it replaced](reverted-change-skips-new-window.md).

**Test.** `agent.TestTheRevertOfAFinalChangeNeedsNoWindow`.

**Cost.** None.
