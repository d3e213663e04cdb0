# After a slow dial, `retention` did not note its change

Status: fixed

**Found by:** Independent testing of the operator's tools.

**How it showed.** A name lookup took 5 s. `retention --contents 0` exited 0 in silence, and a restore of an earlier backup dropped data under the old retention.

**Cause.** The command dials again to bring `ca.register/` up to date. It allowed 5 s for that, and said nothing when they had run out.

**Fix.** After a change that has succeeded, that step gets the command's whole time-out, and the command fails if the step does. After one that has failed it still gets 5 s, and warns.

**Test.** `e2e.TestARetentionIsNotedThoughADialIsSlow`

**Cost.** If the cluster goes silent just after the change, the command takes one more time-out, and fails though the change is in force.
