# A manifest that was cut between two records, or deleted, ignored its copy

Status: fixed

**Found by:** The fix of [a manifest that is cut within a record](short-manifest-ignores-its-copy.md). Independent testing of the core found the same for a cut at a multiple of 32 KiB.

**How it showed.** With every replica's manifest cut exactly between two records, the stores were read as of an earlier checkpoint. With the manifests deleted, they were not read at all.

**Cause.** A copy of a running directory can also have a manifest that is shorter than its second copy. There the shorter one is right, since the later tables may be missing. So the shorter one always counted.

**Fix.** A reader takes the copy if that goes further and every table that it lists is there, at its full size (`store/mended.go`). Such a store is not opened for writing, so it is replaced or rebuilt. The scrub finds a cut too.

**Test.** `scenario.TestEveryManifestMayBeCutBetweenRecordsOrDeleted`, `store.TestAManifestThatIsCutBetweenRecordsLosesNoCheckpoint`, `TestAManifestThatIsCutAtTheEndOfABlockLosesNoCheckpoint`, `TestADeletedManifestIsReadFromItsCopy`, `TestAScrubFindsAManifestThatIsCutBetweenRecords` and `TestAManifestsCopyDoesNotCountWhereItsTablesAreUnfinished`.

**Cost.** A copy of a running directory that has caught a whole checkpoint but for its record in the manifest is replaced like a damaged store.
