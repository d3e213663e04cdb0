# After the file's directory was restored, the agent gave up a final fix

Status: fixed

**Found by:** An independent tester of the fixes, on real processes. No release has it.

**How it showed.** The restored file equalled a head that the agent had refused, so it dropped its intact record.

**Cause.** A record that was newer than its mirror counted as one with no mirror.

**Fix.** Any mirror of its own shows that the file holds nothing later. The agent also believes no file that holds what it refuses.

**Test.** `agent.TestARecordThatIsNewerThanItsMirrorIsBelieved`.

**Cost.** None.
