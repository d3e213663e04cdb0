# A salvage did not take a child's damaged contents from its parent's logs

Status: fixed

**Found by:** Independent testing of the fixes to salvages.

**How it showed.** A node died before its checkpoint, so only its log had some contents intact. The shard was split without it, and the anchors were lost. The salvage filled the parent's versions from that log, and called the child's `DAMAGED`.

**Cause.** It [asked an ancestor's stores](salvage-misses-contents-in-parent.md), but read only the logs of the part's own shard. A node that waits for its anchors never puts its entries in its store.

**Fix.** For what an ancestor's stores lack, it reads that shard's logs. A request counts only if it has the receipt's binding.

**Test.** `scenario.TestASalvageTakesAChildsContentsFromItsParentsLog`.

**Cost.** None without damage.
