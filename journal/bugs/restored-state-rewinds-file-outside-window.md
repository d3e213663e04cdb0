# After its state was restored, an agent with --when wrote an old version over the head

Status: fixed

**Found by:** Independent testing of the agent.

**How it showed.** The file held the head, the state directory was restored, and the window was shut. The agent wrote the old version, and ran the hook.

**Cause.** It fetched the record's version to have a way back. While the head waited, it then "repaired" the file with that.

**Fix.** The record has a mirror beside the file for good. Without one, a file that holds the head makes the agent drop its record, and such a head needs no window. See [the decision](../agent-believes-its-file.md).

**Test.** `agent.TestTheHeadStaysInTheFileAndIsKeptWhateverBecomesOfTheRecord`, and the search's pairs.

**Cost.** A hidden folder stays beside the file.
