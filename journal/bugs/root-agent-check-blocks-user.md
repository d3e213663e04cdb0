# Root's agent, ended during a check, kept the user's agent from installing anything

Status: fixed

**Found by:** Independent testing of the clients.

**How it showed.** An admin ran a user's agent line as root, and ended it during `--check`. Every check of the user's agent then failed with "permission denied", so the file stayed old.

**Cause.** The [earlier fix](root-makes-state-directory-its-own.md) left out the folder with the check's copy. That was root's, with mode 0700, and each check begins by removing it.

**Fix.** Root gives that folder away too. That alone does not help if root's check has made a folder of its own in it, or an earlier release has left it. So an agent that can't remove it uses one beside it, named after its user. Root's next check removes the old one.

**Test.** `agent.TestWhatRootLeavesStopsNoCheckOrChangeOfTheUser`, which needs root.

**Cost.** Each check syncs a directory.
