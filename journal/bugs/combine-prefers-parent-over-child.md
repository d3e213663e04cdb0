# `backup combine` replaced a child's part with its parent's older one

Status: fixed

**Found by:** Independent testing of the salvage's fixes, before the command was released.

**How it showed.** One backup had a parent's part from the middle of a split. Combined with a later one, it displaced the child's own part, and the restore lacked confirmed commits.

**Cause.** The parts were compared by their last indexes, but after a split those are of two logs, and the parent was the busier.

**Fix.** Between two shards' logs, the descendant's wins unless it is empty. The manual gave the same comparison for `accept-loss`, and is corrected.

**Test.** `rescue.TestAChildsOwnLogReachesFurtherThanItsParents`

**Cost.** None.
