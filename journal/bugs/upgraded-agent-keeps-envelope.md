# An upgraded agent kept an envelope that release 0.5 had written to its file

Status: fixed

**Found by:** The developers, by reading.

**How it showed.** The file held the approval and its payload until the next version, and the report said `applied`.

**Cause.** The record named those very contents as good.

**Fix.** At its start the agent forgets each version whose contents are an envelope, so it installs the head anew.

**Test.** `agent.TestAnEnvelopeThatRelease05HasWrittenIsReplaced`.

**Cost.** None.
