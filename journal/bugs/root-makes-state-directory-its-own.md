# A command that ran as root made a state directory that its user could not enter

Status: fixed

**Found by:** Independent testing of the clients, as a suspicion.

**How it showed.** Root ran `get` or `commit` with a service's state directory before that existed. The directory was then root's, with mode 0700.

**Cause.** The [earlier fix](root-command-locks-program-out.md) gave away only files, and only in a directory that was the user's already.

**Fix.** Each directory that root makes on the way to a state directory goes to the owner of the one that it is in. Where that is root, the user could not have made it either, unless everyone may write there.
At first, several of root's commands at once could still keep a lower directory, since one saw it before another had given it away. On Linux a directory now gets its name only once it is the user's. That race remains on other systems, and on file systems that can't rename without replacing.
Independent testing then found that the agent, which makes its own folders, had been left out. It now gives those and its record away too, and `shard split` its directory.

**Test.** `host.TestRootLeavesTheDirectoriesThatItMakesToTheUserAbove`, `host.TestRootsProcessesThatRaceLeaveEveryDirectoryToTheUser` and `agent.TestRootsAgentLeavesItsRecordsToTheUserAbove`, which need root.

**Cost.** None.
