# A salvage saved nothing of a shard whose replicas each had another damaged head

Status: fixed

**Found by:** Independent testing of the recovery tools.

**How it showed.** One bit flipped in the heads of each store, and the anchors were lost. The salvage failed with "its store is damaged", though every row had two intact copies.

**Cause.** Only a running replica [rebuilt its heads](heads-damaged-on-every-replica.md). A salvage borrowed contents and records, and gave up at a head.

**Fix.** A replica that meets such damage while it sends a store to a salvage takes the rows from its peers, by the rule of the rebuild. A node that has opened its disk for a salvage answers that request.
So the nodes must reach each other, and [the rebuild's limit](heads-reopened-on-every-replica.md) applies. A head that no other store has is still not made up, since its fence has no record.

**Test.** `scenario.TestASalvageMergesStoresWhoseHeadsAreDamaged`, with stores at one entry and at three.

**Cost.** None without damage.
