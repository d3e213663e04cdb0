# A check that ran as the service's user could not read its copy

Status: fixed

**Found by:** Independent testing of the agent.

**How it showed.** With `runuser -u app`, every version failed with "Permission denied".

**Cause.** The folder and the copies were the agent's alone.

**Fix.** Each copy, and each directory above it, gets its original's access. The folder opens only once the copy is complete. What a link has brought from a closed directory stays closed.

**Test.** `agent.TestACheckMayRunAsTheFilesOwnerAndReadsNoMoreThanThatMay`.

**Cost.** None.
