# After a spell of slow disks, a restored cluster's first ID was too old

Status: fixed

**Found by:** Independent testing of the operator's tools. It came with the fix of [the wait for quick disks](restored-cluster-waits-for-quick-disks.md).

**How it showed.** A restored cluster had syncs of 400 ms for 20 s, and then quick ones for 20 s. Its first `commit --id $(ledgerlock id)` was too old to tell.

**Cause.** A stretched touch stayed so for as long as it was unbroken. The first write then took a new date, whose floor was past that write's own ID.

**Fix.** Once six calls in a row have each taken less than an election time-out, the node starts a new touch, as after a break. The first write makes that touch's date final.
[While the disks are still slow](first-id-on-slow-disks-is-too-old.md), nothing changes.

**Test.** `scenario.TestAFreshIDCommitsOnceARestoredClustersDisksAreQuickAgain`.

**Cost.** When its disks recover, a restored cluster that has taken no write may refuse reads for the few seconds that a new date takes.
