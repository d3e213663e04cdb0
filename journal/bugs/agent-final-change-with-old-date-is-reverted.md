# A final change could be reverted if its date was not the latest

Status: fixed

**Found by:** Independent testing of the approvals, before their release.

**How it showed.** A final fix was proposed, another change was proposed and rolled out, and then the fix was signed and rolled out. The review said that it could not be reverted. Yet a writer committed the other change again, and the agent installed it.

**Cause.** A final version raised the floor only to its own rank. Its date is chosen by whoever runs `approve new`, so a CI job could also give a fix the date of the version that it fixes.

**Fix.** A final version raises the floor above every rank that has passed on the appliance. The record keeps its payload's SHA-256, which stays allowed until the floor rises again, so a revert to the fix needs no signature. `approve sign` also refuses a final change that is older than an approved head.
Refusing such a version on the appliance would have been simpler. But an appliance that had skipped a final change would then refuse the revert to it.

**Test.** `agent.TestNoLiarGetsPastTheApprovers`, `approval.TestARevertNeedsNoSignatureUnlessTheChangeWasFinal` and `e2e.TestApproversSeeTheRealChange`.

**Cost.** An approval with a later date that never passed on an appliance is still not barred there.
