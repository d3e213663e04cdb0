# A report said scheduled for good, for a version that a restore had lost

Status: fixed

**Found by:** Independent testing of the agent.

**How it showed.** `fleet status` said `unknown` for an appliance that ran the head.

**Cause.** The reporter repeated each of its outcomes after a loss, and nothing ever withdrew one.

**Fix.** It removes a `scheduled` outcome that the head shows to be lost, also after a restart.

**Test.** `agent.TestAScheduledVersionThatIsLostLeavesTheReport`.

**Cost.** None.
