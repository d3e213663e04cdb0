# Root's agent, ended during a check, kept the user's agent from installing anything

Status: fixed

**Found by:** Independent testing of the clients.

**How it showed.** An admin ran a user's agent line as root, and ended it during `--check`. Every check of the user's agent then failed with "permission denied", so the file stayed old.

**Cause.** The [earlier fix](root-makes-state-directory-its-own.md) left out the folder with the check's copy. That was root's, with mode 0700, and each check begins by removing it.

**Fix.** An agent that can't remove the check's folder moves it aside. That folder now lies beside the file, where the agent may rename it.

**Test.** `agent.TestWhatRootLeavesStopsNoCheckOrChangeOfTheUser`, which needs root.

**Cost.** What was moved aside stays until root removes it.
