# A salvage saves nothing of a shard whose replicas each have a damaged head

Status: open

**Found by:** Independent testing of the recovery tools.

**How it shows.** One bit flips in the heads of each store, and the anchors are lost. The salvage fails with "its store is damaged", though every row has two intact copies.

**Cause.** Only a running replica [rebuilds its heads](heads-damaged-on-every-replica.md). A salvage borrows contents and records, and gives up at a head.

**Fix.** The replica that sends its store can take those rows from its peers, by the rule of the rebuild. That worked in a trial, and is not merged.

**Test.** `scenario.TestASalvageMergesStoresWhoseHeadsAreDamaged`, which is expected to fail.

Known issue: If every remaining store of a shard has a damaged head, and its replicas can't run, a salvage saves nothing of that shard, and says so. Keep the disks, and go on from a backup.
