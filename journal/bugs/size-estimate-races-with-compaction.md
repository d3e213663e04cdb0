# Estimating a store's size raced with its compactions

Status: fixed

**Found by:** The race detector, in the scenario `TestACopyThatDoesNotFitStartsAgainOnceItsSourcesHaveShrunk`. The second release makes the same calls.

**How it showed.** One run of the simulated tests failed with a data race inside Pebble 2.1.7, while a node answered `status`. No wrong answer was seen.

**Cause.** Pebble caches sums over its tables in a slice on each node of a tree. `EstimateDiskUsage` takes no lock, and may move that slice while a compaction writes to an element. A sum can then be wrong, which skews an estimate or the choice of a compaction.

**Fix.** The store adds up the sizes that `SSTables` lists, which touches no cached sum. No newer Pebble exists. `Metrics` would do for a whole store, but not for a range.

**Test.** `store.TestSizesAreEstimatedBesideFlushesAndCompactions`, under the race detector. Without the fix it failed three of five runs.

**Cost.** An estimate now visits each table. Not measured.
