# A change that was reverted before the agent had --when skipped its window the second time

Status: fixed

**Found by:** Independent testing of the agent.

**How it showed.** It was installed at once, with the window shut.

**Cause.** Only an agent with `--when` recorded that a change was a revert.

**Fix.** Each entry records what its change replaced, and whether it was a revert, whatever the flags. The revert of a version on trial counts too. Older records get both from their list.

**Test.** `agent.TestAChangeThatWasRevertedWaitsForAWindowThatCameSince`.

**Cost.** The record has a new field, which 0.6 ignores.
