# A repair of a parent could delete the last copy of its child's contents

Status: fixed

**Found by:** Independent testing of the core, as a suspicion from the code.

**How it showed.** A child's replicas all lacked a version, which only one of the parent's stores had. That store was damaged elsewhere, and was replaced and deleted as its node returned.

**Cause.** A copy of a parent leaves out the rows that were split off, so it had no placeholder for which the old store would have been searched.

**Fix.** A child also searches its ancestors' old stores. A parent's damaged store is kept as `shard-N.replaced`, with its segments. The node deletes it once a replica of each shard that was split off has read all of its own store since, and none lacks anything.
The store of a parent's replica that has moved had the same bug, and now waits in the same way. So does that of any replica that was removed out of reach, for which a scrub of any age had been enough.

A first fix had the repair wait for up to 40 election time-outs while a child said that it was searching. A review of the journal noted that this missed damage which the child had not found yet, and any longer search. That wait is gone.

**Test.** `scenario.TestAParentsDamagedStoreStaysUntilItsChildHasReadItsOwn` and `scenario.TestAParentsStoreThatHasMovedStaysUntilItsChildHasReadItsOwn`.

**Cost.** The space of such a store comes back about 20 election time-outs and one reading later. A node that is removed keeps the stores of shards that have been split.
