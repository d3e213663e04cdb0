# A directory that was copied from another appliance replaced the agent's record

Status: fixed

**Found by:** An independent tester of the fixes, on real processes. No release has it.

**How it showed.** The agent forgot its floor, or reported `applied` for a version whose hook had never run there.

**Cause.** The higher serial won, whoever had written the mirror.

**Fix.** The record names its client, and a mirror of another client or object gives no versions. Floors and policies are the higher of both copies. Two machines with one profile and one object still count as one appliance.

**Test.** `agent.TestAMirrorFromAnotherApplianceDoesNotReplaceTheRecord`.

**Cost.** None.
