# A segment that an operator puts into a current log is deleted unsearched

Status: fixed

**Found by:** A reading of the code, and then a scenario.

**How it showed.** A version's contents were damaged on all three replicas, and no scrub or read had found that yet. An old segment with the last intact copy was put into one node's log. The node deleted it as it started.

**Cause.** A log was searched only if it was behind its promise, or if a store had noted damage. To a current log, an old segment is one that nobody needs.

**Fix.** A segment that a start does not replay, and that no store points into, is a stray. Each replica holds the strays until it has offered all their entries to its store, which finds the damage if there is any.
A search that meets a damaged store keeps the stray for the store that replaces it. The first attempt missed that: the search ended because no contents were listed as damaged yet.

**Weighed.** Moving strays to a directory of their own would keep them for good. But a node that stops between a checkpoint and the deletion that follows leaves strays too, and nothing on the disk tells those from an operator's.
Recording which segments the node has deleted would add a synced write to each deletion. So a stray is searched and then deleted, and the manual says to put in a copy.

**Test.** `scenario.TestSegmentsThatAreAddedToTheLogAreSearchedBeforeAnyDamageIsKnown`.
