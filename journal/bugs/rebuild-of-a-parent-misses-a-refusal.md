# A rebuild after a split could commit an ID that was closed

Status: fixed

**Found by:** An independent reading of the code, after [the same fault in a salvage](salvage-borrows-thinned-records.md). No release had it.

**How it showed.** In that scenario, on a shard that had been split, a replica rebuilt its store and then served a version that had never been committed.

**Cause.** A rebuild borrows from a later store unless an empty place says that a refusal was superseded since. A parent left out of its transfers every row that had no record of its own range, and that sign with it.

**Fix.** A parent sends such a row too.

**Test.** `scenario.TestARebuildBorrowsNoRecordsThatALaterStoreHasThinned`.
