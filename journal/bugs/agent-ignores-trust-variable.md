# The agent ignored LEDGERLOCK_TRUST

Status: fixed

**Found by:** Independent testing of the agent.

**How it showed.** With the variable and no `--trust`, it installed what nobody had approved.

**Cause.** It had a flag of its own.

**Fix.** It uses the flag that the other commands share.

**Test.** `e2e.TestTheTrustVariableBindsTheAgent`.

**Cost.** An agent that inherits the variable now refuses unapproved versions.
