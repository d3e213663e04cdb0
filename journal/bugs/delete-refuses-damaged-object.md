# `delete` refused an object whose contents were damaged

Status: fixed

**Found by:** Independent testing of the clients and connectors, by reading the code. The test below then showed it on real processes.

**How it showed.** With the head's contents damaged on every replica, `delete` exited 1 and sent nothing.

**Cause.** It reads the object to rule out a misspelt name, and took any error for a reason to stop.

**Fix.** Damaged contents count as contents.

**Test.** `e2e.TestAnObjectWhoseContentsAreDamagedCanBeDeleted`.

**Cost.** None.
