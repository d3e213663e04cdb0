# The folders that init wrote start a second, empty cluster

Status: fixed

**Found by:** Independent testing of the deployment guide, which says to keep those folders.

**How it showed.** Installed again on emptied machines, they served an empty history under the same CA. `audit` and `verify` called it sound, and an ID that had committed could be closed.

**Cause.** Their disks are those of a new cluster, and nothing outside the disks knew that it had started.

**Fix.** A production cluster's first start takes an admin's word, which [`ca.register/` allows once](../resume.md#the-first-start). A development cluster had a one-use word in its anchors' data,
so a copy from before its first start could still be started after a reboot, as a review of the journal found. That word now also needs the file `first-start` in the anchor's folder, which names its own inode and is deleted by the first start.
Tying it to the data's files would have stopped anyone from moving `data/` to its own disk first. The cost is that a copied development folder needs `resume`. A block snapshot of a development cluster that has never run can't be told from the original.

**Test.** `e2e.TestACopyOfANewDevelopmentClusterDoesNotStartByItself`, `e2e.TestAFirstStartTakesTheWordOnce` and `e2e.TestARestoredProductionClusterStartsOnce`. The first fails if the start is not recorded.
