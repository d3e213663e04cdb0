# Another team's approved change made an agent refuse all of its own team's

Status: fixed

**Found by:** Independent testing of the agent.

**How it showed.** After one such commit, every change failed until the roots signed a higher policy.

**Cause.** The agent adopted a higher policy that named no approvers for its object.

**Fix.** It adopts no such policy, and one that 0.6 has adopted gives way.

**Test.** `approval.TestAnotherTeamsPolicyShutsNobodyOut`.

**Cost.** Leaving an object out of a policy no longer removes its approvers. The policy must name others.
