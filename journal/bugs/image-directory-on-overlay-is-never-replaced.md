# On an overlay, the agent started on the image's directory, and could never replace it

Status: fixed

**Found by:** Independent testing of the agent.

**How it showed.** Every version failed with "invalid cross-device link".

**Cause.** The test at the start exchanged only two new directories.

**Fix.** It also tries to rename the real one over a directory that has entries. That always fails, and the error tells why. The agent refuses to start, and names the remedy.

**Test.** `agent.TestADirectoryFromAnOverlaysImageIsRefused`.

**Cost.** None.
