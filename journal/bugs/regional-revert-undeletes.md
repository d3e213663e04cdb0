# A regional revert brought back an object that no rollout had deleted

Status: fixed

**Found by:** Independent testing of the fix for [a revert that skipped a deletion](regional-revert-skips-deletion.md), which brought it. No release had it.

**How it showed.** An admin deleted an object with `--id`, and ran a rollout under the same ID. A regional profile reverted that ID, and the object was back.

**Cause.** With no record that it could read, the revert took every commit of the ID for the rollout's.

**Fix.** Only a revert deletes, and only an object that had been deleted two versions earlier. Without a record, no other deletion counts (`fleet/show.go`).

**Test.** `scenario.TestARegionalRevertLeavesADeletionThatNoRevertCanHaveMade`.

**Cost.** One read for each such deletion. A `delete` with the rollout's ID that has that very history looks like a revert's to such a profile, and still counts, as its other commits of the ID do. So does one whose earlier version can't be read.
