# A salvage could not read the stores that a removed node had kept

Status: fixed

**Found by:** A review of the stores that a node keeps, and then a scenario in the simulator.

**How it showed.** A node was removed while it was off, and kept its stores. The shard's members then lost their disks. The salvage called the shard `EMPTY`, and did not name that node.

**Cause.** A removed node stops listening, and a salvage asked only the nodes of the map.

**Fix.** `serve --salvage` runs any node as one on a read-only disk. A removed one then answers the first admin's transfers, and nothing else. `backup create --salvage --removed NAME` asks it.
Neither is the default, since removal is how an admin stops trusting a node, and a forged store can't be told from a true one. A part that is empty, lacks contents or is taken from a parent names the removed nodes that were not asked.

**Test.** `scenario.TestASalvageReadsARemovedNodeOnlyIfItIsNamed`.

**Cost.** Two flags.
