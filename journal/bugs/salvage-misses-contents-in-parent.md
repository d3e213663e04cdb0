# A salvage did not take a child's damaged contents from its parent's store

Status: fixed

**Found by:** Independent testing of the fixes to salvages.

**How it showed.** A shard was split while the node with the only intact copy of some contents was off. The anchors were then lost. The salvage called five of the child's versions `DAMAGED`, though that node's store of the parent had them.

**Cause.** Only running replicas [asked their ancestors](split-strands-last-intact-copy.md).

**Fix.** For contents that it still lacks, a salvage asks every store of each shard that once held the range. It takes only a request with the receipt's binding, since the parent's log goes on at the same positions.

**Test.** `scenario.TestASalvageTakesAChildsContentsFromItsParent`.

**Cost.** None without damage.
