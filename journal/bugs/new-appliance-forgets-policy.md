# An appliance with no version yet forgot the newest policy at a restart

Status: fixed

**Found by:** Independent testing of the agent.

**How it showed.** It then installed what it had refused.

**Cause.** A record that named no version was not saved.

**Fix.** One that names a policy is.

**Test.** `agent.TestNoChangeSkipsItsWindow`, and `agent.TestAFloorAndAPolicyOutlastTheStateDirectory`.

**Cost.** None.
