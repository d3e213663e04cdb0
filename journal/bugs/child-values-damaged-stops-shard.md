# Damaged values made all of a child's store useless

Status: fixed

**Found by:** Independent testing of the storage, and of the operator's tools.

**How it showed.** A shard had been split off. One bit flipped in a head on one node, and one among the values on the other two. The shard never served again, and its salvage was `EMPTY`, though every row had an intact copy.

**Cause.** A child's store counts as initialized once it has the value `members`. A failure to read that was taken for its absence, so the store was not opened to be rebuilt, to lend rows, or for a salvage.

**Fix.** Once the split is known to have happened, such a store is opened like any other. A salvage refuses a store whose state turns out to be from before the split. Two more of the kind turned up:

- A child's replica that had lost its store sent nothing of its log, and did not join that to a peer's store. A salvage asked for no log of a replica that offered no store.
- On any shard, a store whose split snapshots could not be read gave a salvage neither contents nor records. It now takes those values from its peers first.

**Test.** `scenario.TestAChildsStoreWithDamagedValuesLendsItsHeads`, `TestAChildsReplicaJoinsAPeersStoreToItsOwnLog`, `TestASalvageReadsTheLogsOfAChildsReplicasThatHaveLostTheirStores` and `TestASalvageTakesTheRecordsOfStoresWithDamagedValues`.

**Cost.** None without damage.
