# A file that was lost while the agent was down stayed missing if the head was a deletion

Status: fixed

**Found by:** Independent testing, by reading.

**How it showed.** The agent never fetched the version that it had applied.

**Cause.** It waited for a head, to learn whether its record was current.

**Fix.** The mirror shows that.

**Test.** `agent.TestAFileThatIsLostWhileItsObjectIsDeletedIsPutBack`.

**Cost.** None.
