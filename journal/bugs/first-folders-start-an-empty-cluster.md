# The folders that init wrote start a second, empty cluster

Status: fixed

**Found by:** Independent testing of the deployment guide, which says to keep those folders.

**How it showed.** Installed again on emptied machines, they served an empty history under the same CA. `audit` and `verify` called it sound, and an ID that had committed could be closed.

**Cause.** Their disks are those of a new cluster, and nothing outside the disks knew that it had started.

**Fix.** A production cluster's first start takes an admin's word, which [`ca.register/` allows once](../resume.md#the-first-start). A development cluster has a one-use word in its anchors' data,
so a copy from before its first start can still be started after a reboot.

**Test.** `e2e.TestAFirstStartTakesTheWordOnce` and `e2e.TestARestoredProductionClusterStartsOnce`. The first fails if the start is not recorded.
