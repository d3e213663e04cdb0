# A command that ran as root made a state directory that its user could not enter

Status: fixed

**Found by:** Independent testing of the clients, as a lead.

**How it showed.** Root ran `get` or `commit` with a service's state directory before that existed. The directory was then root's, with mode 0700.

**Cause.** The [earlier fix](root-command-locks-program-out.md) gave away only files, and only in a directory that was the user's already.

**Fix.** Each directory that root makes on the way to a state directory goes to the owner of the one that it is in. Where that is root, the user could not have made it either, unless everyone may write there.

**Test.** `host.TestRootLeavesTheDirectoriesThatItMakesToTheUserAbove`, which needs root.

**Cost.** None.
