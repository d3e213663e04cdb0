# A second policy with the same number was applied, and removed nobody

Status: fixed

**Found by:** Independent testing of the agent.

**How it showed.** The agents reported `applied`, and kept the first policy's approvers.

**Cause.** Only the numbers were compared.

**Fix.** `approve new`, `approve sign` and the agent refuse a policy that has the known number, and other approvers for the object.

**Test.** `approval.TestASecondPolicyWithTheSameNumberIsRefused`, and `e2e.TestApproveRefusesASecondPolicyWithTheSameNumber`.

**Cost.** None.
