# Two halves of six anchors both serve

Status: fixed

**Found by** the exhaustive search, and shown on real processes by independent testing, before its release.

**How it showed.** A partition halved a set of six. Each half started a block snapshot of one anchor of the other, which filled from three peers. Both halves then had a majority.
A commit was confirmed through one. Nodes on older disks reached the other, and served the old contents. No admin had given a word.

**Cause.** Three peers could fill an anchor whose disk showed no sign of a copy. That inferred that the predecessor was dead, from a witness which can't see block snapshots. We knew, and had only excluded the case from the fault model.

**Fix.** A fill needs a majority of the set. Release 0.4 kept the old rule for anchors with `auto_resume`, where a review of the journal found it. That took no look at any evidence, so it has gone too. The cost is that six anchors which have lost a site need `resume --without` after one more reboot. [The design](../anchors-fill-themselves.md#what-the-search-found) says why nothing cheaper is safe.

**Tests.** `anchor.TestAFillNeedsEnoughWarmPeers`, and the search with twins in even sets. The simulator now gives sets of six twins too.
