# A repair of a parent could delete the last copy of its child's contents

Status: fixed

**Found by:** Independent testing of the core, as a suspicion from the code.

**How it showed.** A child's replicas all lacked a version, which only one of the parent's stores had. That store was damaged elsewhere, and was replaced and deleted as its node returned.

**Cause.** A copy of a parent leaves out the rows that were split off, so it had no placeholder for which the old store would have been searched.

**Fix.** A child also searches its ancestors' stores that are aside. While one of its replicas says that it is still looking, the parent's repair waits before it deletes such a store, for up to 40 election time-outs. Damage that the child has not found yet is not covered.

**Test.** `scenario.TestARepairOfAParentWaitsUntilItsChildHasTakenTheLastCopies`.

**Cost.** In that case the parent's replica rejoins up to 40 election time-outs later.
