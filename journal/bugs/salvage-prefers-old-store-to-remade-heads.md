# A salvage took an old store, though it could have remade a newer one's heads

Status: fixed

**Found by:** A reading of the code for [another bug](salvage-borrows-childs-records.md).

**How it showed.** In a scenario, one head was damaged on two replicas, and the third had been down for long. The salvage had 30 of 60 commits.

**Cause.** The merge of copies fell back on the old store, which passed every check. The salvage returned that before it came to remaking heads.

**Fix.** Whatever the merge gives, the salvage tries to remake heads if a copy reaches further.

**Test.** `scenario.TestASalvageRemakesAHeadRatherThanTakeAnOldStore`.

**Cost.** None without damage.
