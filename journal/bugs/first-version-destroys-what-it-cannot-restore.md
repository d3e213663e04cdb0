# The first version destroyed a directory that the agent could not put back

Status: fixed

**Found by:** Independent testing of the agent.

**How it showed.** The service made a socket in the factory's directory after the agent's start. The first version failed, and the directory was gone.

**Cause.** The agent refused such a directory only at its start. At the install it took it for nothing to go back to.

**Fix.** It keeps the directory itself until a version has passed, and goes back by exchanging it. A single file of over 1 MiB is not replaced. See [the decision](../displaced-directory.md).

**Test.** `agent.TestGoingBackBringsBackTheFactorysVeryDirectory`, `agent.TestAFileThatCouldNotBePutBackIsNotReplaced`.

**Cost.** After going back to the factory's directory, the agent no longer undoes edits of it.
