# A manifest that is cut exactly between two records is read as an earlier state

Status: open

**Found by:** the fix of [a manifest that is cut within a record](short-manifest-ignores-its-copy.md).

**Cause.** A copy of a running directory can also have a manifest that is shorter than its second copy. There the shorter one is right, since the later tables may be missing.

**What is left to try.** A reader could take the longer one if all of its tables are there.

**Test.** `store.TestAManifestThatIsCutBetweenRecordsLosesNoCheckpoint`

Known issue: If the file that lists a store's tables is truncated exactly between two of its records on every replica of a shard, the shard may refuse service, and a salvage then reaches only an earlier state. Its tables are kept. One sound replica is enough to avoid it.
