# A revert over damaged contents asked to be run again, for ever

Status: fixed

**Found by:** Independent testing of the fixes to damaged stores, as a suspicion.

**How it showed.** An object's contents from before a rollout were damaged on every replica. `rollouts revert` called it `unknown`, exited 4, and said to run the same command again.

**Cause.** The revert took every failed read, other than of dropped contents, for a missing answer.

**Fix.** It settles its ID on that object, as it does for dropped contents, reports the new state `damaged`, and exits 3.

**Test.** `scenario.TestRevertLeavesAnObjectWhoseEarlierContentsAreDamaged`.

**Cost.** If a good disk brings the contents back, the revert needs a new ID.
