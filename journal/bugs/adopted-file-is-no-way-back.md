# If the first version equalled the file, the agent could not go back from the next one

Status: fixed

**Found by:** Independent testing of the agent.

**How it showed.** The agent restarted during the first version's trial, and a second version failed. The working contents were gone.

**Cause.** It kept no copy of former contents that equalled the trial's, and the second trial took the first one's place.

**Fix.** It always records the former contents. A trial does not go back to them if they are its own.

**Test.** `agent.TestAnAdoptedFileIsTheWayBackFromALaterVersion`.

**Cost.** None.
