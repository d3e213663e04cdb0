# A loss that left nothing of a restored shard looked like a rollback to every cursor

Status: fixed

**Found by:** A search for siblings of [the replaced first key](restore-replaces-the-first-key.md). No release had it.

**How it showed.** In a restored cluster, an admin accepts the loss of all of a shard. Each earlier cursor then fails as being from another history, and gets no gap to go on from.

**Cause.** A bookmark is sealed with the shard's secret. Restored shards keep the old cluster's, but an empty one takes that of the new control group.

**Fix.** A bookmark of an earlier epoch that does not open rewinds its cursor to the start, as one that names another record does.

**Tests.** `ledger.TestACursorIsRewoundByALossThatHasTakenTheShardsSecret`.
