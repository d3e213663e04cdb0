# A regional revert brought back an object that no rollout had deleted

Status: fixed

**Found by:** Independent testing of the fix for [a revert that skipped a deletion](regional-revert-skips-deletion.md), which brought it. No release had it.

**How it showed.** An admin deleted an object with `--id`, and ran a rollout under the same ID. A regional profile reverted that ID, and the object was back.

**Cause.** With no record that it could read, the revert took every commit of the ID for the rollout's.

**Fix.** Only a revert deletes, and only an object that had been deleted two versions earlier. Without a record, no other deletion counts (`fleet/show.go`).
We first read that version's contents. Independent testing showed that a contents retention then brought the bug back, so the revert reads the receipt.

**Test.** `scenario.TestARegionalRevertLeavesADeletionThatNoRevertCanHaveMade`.

**Cost.** One call for each such deletion. A plain one [can still pass for a revert's](deletion-passes-for-a-reverts.md).
