# `finish-upgrade` claimed more than it had checked

Status: fixed

**Found by:** Independent testing of the operator's tools.

**How it showed.** With one node still on the second release, it said "The upgrade is finished. No node can go back to an older release." A node could then go back to the second release. No data was harmed.

**Cause.** The command raises the feature level, and this release has the same level as the second.

**Fix.** Its output, its help and the manual say which release it shuts out, and where each node's release is shown. What it does is unchanged. A new level was rejected: nothing needs one, and it would take away a safe way back.

**Test.** The upgrade test in `e2e/delete_test.go` checks the sentence.

**Cost.** None.
