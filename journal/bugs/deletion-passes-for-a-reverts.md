# A plain deletion under a rollout's ID can pass for a revert's

Status: fixed

**Found by:** Independent testing of the fix for [a revert that brought back an object](regional-revert-undeletes.md).

**How it showed.** An object was deleted, made again, and deleted with the ID of an admin's rollout. A regional revert of that ID brought it back. The second release left it deleted.

**Cause.** The region can't read the admin's record. A revert's deletion would leave that object the very same history, so nothing of the object tells the two apart.

**Attempts.** Passing over every deletion, as the second release did, [skips a revert's](regional-revert-skips-deletion.md) even where no ID is used twice. Going by the history leaves only this case, and that of a history which has been dropped.

**Fix.** A revert undoes only what [the plan](../rollout-plan.md) or an old record names, and is refused to a profile that can read neither. Where there is neither, it undoes no deletion.

**Test.** `scenario.TestARevertUndoesOnlyWhatThePlanMade` and `scenario.TestARevertWithoutARecordUndoesNoDeletion`.
