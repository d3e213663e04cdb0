# An agent that was given another object forgot a final fix

Status: fixed

**Found by:** An independent tester, on real processes.

**How it showed.** It installed an approval from before the fix.

**Cause.** Another object's record counted for nothing.

**Fix.** A floor that a final change has set stays. The approvers don't, since they are the object's.

**Test.** `agent.TestAMirrorFromAnotherApplianceDoesNotReplaceTheRecord`.

**Cost.** The new object's head needs a new approval if it is older than that fix.
