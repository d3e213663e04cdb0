# A split stranded the last intact copy of some contents in the parent

Status: fixed

**Found by** independent testing of the storage.

**How it showed.** A node was down, and some versions were damaged on both other replicas. The shard was split, and the node came back with a sound disk.
The versions that had stayed in the parent were mended from it. Those that had gone to the new shard stayed "damaged on every replica".

**Cause.** A split ends without a replica that is down, and takes placeholders for what the others can't read. The returning node's replica of the child copied those from its peers.
Its store of the parent still had the contents, but a replica asked only its own shard's stores for them.

**Fix.** If no peer has some contents, a replica asks the members of every shard that once held its range (`replica/elsewhere.go`).
It takes a row only if that has the binding of its own receipt, since the two shards use the same positions for different requests after the split.

**Test.** `scenario.TestASplitStrandsNoLastCopy` and `store.TestAnAncestorsRowMustBeTheRequestOfItsReceipt`.

**Cost.** While contents are damaged everywhere, each attempt to mend them asks the ancestors' nodes too.
A salvage still takes contents only from the shard's own stores, so the returning node must run in the cluster for a few seconds first.
