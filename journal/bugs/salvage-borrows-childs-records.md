# A salvage could not borrow records from a store from before a split

Status: fixed

**Found by:** Independent testing of the fixes to salvages, as a suspicion from the code.

**How it showed.** In a scenario, a parent had the same record damaged on two replicas, and the third had been down since before the split. The salvage lacked confirmed commits.

**Cause.** The third store lent its child's records too. Those have no head in the parent, so the merged copy failed its check. The salvage tried no other merge, and settled for less.

**Fix.** If a merged copy fails its check, the salvage makes it again without the ranges that its source has given up, and then tries the next source. It merges at each later look too, and always leaves those ranges out when it remakes heads, since it would remake the child's too.

**Test.** `scenario.TestASalvageBorrowsOnlyItsOwnRecordsFromBeforeASplit` and `TestASalvageThatRemakesHeadsBorrowsOnlyItsOwnRecords`.

**Cost.** Up to two copies of each store at each look, and only once no store can be copied whole.
