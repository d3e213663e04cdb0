# A salvage ignored the logs of a child whose stores were gone

Status: fixed

**Found by:** Independent testing of accepted losses beside splits, as a suspicion, and then a scenario.

**How it showed.** A child committed two versions before its split had ended, and all its stores were deleted. Its logs had both versions. The salvage took the parent's rows without them, and named the gap.

**Cause.** A child's replica without a store makes no offer, and a salvage read logs only to extend an offer.

**Fix.** The salvage copies the split snapshot from the parent, as a new replica would, and adds the child's committed entries (`rescue/bequest.go`).
A salvage of the whole cluster gives such a child a part of its own.

Once the parent's stores have ended the split, or the logs have dropped the child's first entries, nothing has the state that the remaining entries follow. The salvage then names the gap as before.

**Test.** `scenario.TestASalvageTakesTheLogsOfAChildWhoseStoresAreGone`.

**Cost.** The child's part needs one store of the parent that can be copied. If there is none, a salvage of the whole cluster [leaves an unborn child's range in its parent's part](storeless-child-is-empty.md), without the child's entries.
