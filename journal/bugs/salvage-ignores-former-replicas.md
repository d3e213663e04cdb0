# A salvage neither read nor named the stores of former replicas

Status: fixed

**Found by:** A review of the stores that a node keeps, and then a scenario in the simulator.

**How it showed.** A replica moved while its node was down, and the other replicas had lost a version's contents. The node kept its store for that very reason, but a salvage reported the version as damaged, and named no other copy.

**Cause.** A salvage asked only the shard's members, and a node offered only the stores of its current replica.

**Fix.** It asks every node that answers. A node offers each store of the shard that is not its replica's, under numbers that an earlier release leaves unanswered. One that waits for its anchors still has the former replica itself, and offers that.
Each is a committed prefix, so it is used like a store that is aside, and named if it does not open. A removed node is not asked, since removal is how an admin stops trusting one.

**Test.** `scenario.TestASalvageReadsTheStoreOfAFormerReplica`, which fails without either kind of offer.

**Cost.** Up to three more connections to each node, for each look at a shard that does not serve.
