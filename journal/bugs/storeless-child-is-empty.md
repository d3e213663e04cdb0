# A salvage gave a child without stores an empty part

Status: fixed

**Found by:** Independent testing of [the fix for such a child's logs](salvage-ignores-logs-of-storeless-child.md). No release had this bug.

**How it showed.** An unborn child had logs but no store, and each store of its parent had a damaged head or record. A salvage and a restore kept 87 of 160 commits, and lost 68 from before the split.

**Cause.** The logs alone made the salvage take the child's range out of its parent's part. The child's part needs a store of the parent that can be copied as it is. Only for a shard's own part are stores merged and heads remade.

**Fix.** If such a child's part does not come from its own log, the salvage starts again, leaves the range in the parent's part, and names the child as a gap (`rescue/bequest.go`).

**Test.** `scenario.TestASalvageLeavesAStorelessChildsRangeToAParentWithADamagedHead`.

**Cost.** The shards before that child are copied twice. The child's own entries are left out, as before the earlier fix.
