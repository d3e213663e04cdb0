# After its state was restored, the agent put an older version into the file

Status: fixed

**Found by:** Independent testing of the clients and connectors. No release has it: it came with the fix of [agent-no-file-while-head-fails-check](agent-no-file-while-head-fails-check.md).

**How it showed.** The file held version 3, the head failed its check, and the state directory was put back to version 1. The agent wrote version 1, and ran the hook for it.

**Cause.** It took any file that differed from its record for an edited one.

**Fix.** Before it puts its record's version back, it compares the file with each later version. If one matches, or can't be read, the file stays. Taking the match as its new record was rejected, since somebody may have copied a version into place that never passed the check.

**Test.** `agent.TestAFileThatChangedWhileNoAgentRanIsPutBackUnlessItMayHoldALaterVersion`.

**Cost.** In that case, one read for each version since the record's.
