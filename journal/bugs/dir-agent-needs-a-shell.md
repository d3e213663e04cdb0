# An agent with --dir and no command rejected every version where there was no shell

Status: fixed

**Found by:** An independent tester of the fixes, on real processes. No release has it.

**How it showed.** "fork/exec /bin/sh", in an image from scratch.

**Cause.** It ran an empty hook before it looked at the mounts.

**Fix.** It runs none.

**Test.** `agent.TestADirectoryWithNoHookRunsNoCommand`.

**Cost.** None.
