# An agent whose state was lost or damaged installed an approval from before a final fix

Status: fixed

**Found by:** Independent testing of the agent.

**How it showed.** With the state directory removed, or one bit of the record flipped, a replayed approval was applied.

**Cause.** The floor was only in the state directory.

**Fix.** The record's mirror stays for good, and is written again if it goes. A start without `--trust` no longer forgets the floor either. See [the decision](../agent-believes-its-file.md).

**Test.** `agent.TestAFloorAndAPolicyOutlastTheStateDirectory`.

**Cost.** A hidden folder, and one more synced write for each save. The loss of both copies still forgets the floor.
