# The test of accepting a loss counted a segment that no store points into

Status: fixed

**Found by** running the scenarios on other seeds.

**How it showed.** `TestAcceptingALossDeletesNoStoreAndNoSegment` said that a segment had been deleted, with seeds 7, 17, 34 and 36 of 40.

**Cause.** The test was wrong. It listed the segments just before the loss was accepted. That list ended with one that the node had begun
at its latest start, when the store was already damaged and the shard had no quorum. In the two runs that we traced, the log
went on to its next segment and collected that one. The log collects none that holds an entry which no store has.
Every segment that the damaged store could point into stayed.

**Fix.** The test lists the segments when it stops the node, before it damages the store. So it now also covers the start and the salvage.
Those four seeds pass, and it still catches both of its breaks.

**Cost.** None, since the product did not change.
