# A hole in every replica's manifest stops the shard

Status: open

**Found by:** The work on [flipped bits in manifests](manifest-bit-deletes-tables.md).

**How it showed.** With 16 bytes zeroed in the middle of each manifest, every store was put aside, and could be read only as it was before that record.

**Cause.** Only the manifest says which tables make up a store, and in which order the ingested ones count. Each replica has other tables, so no peer's manifest helps. It was the one thing that had no second copy.

**Fix, in part.** Each manifest has a copy beside it, which gets every record once the manifest has synced that (`store/manifestcopy.go`). A reader takes a damaged record from there, if its checksum holds. A store gets its first copy when this release opens it.
Rebuilding a manifest from the tables was rejected: those of a flush that was cut short would give a state that never existed, and so wrong verdicts. The shard still refuses if, on every replica, one record is damaged in both files. At first the copy was not synced, so one hole and a power cut were enough, as a review of the journal noted. It is synced now.

**Test.** `scenario.TestAHoleInEveryManifestLosesNothing`, `store.TestAHoleAnywhereInAManifestIsFilledFromItsCopy` and `store.TestAManifestsCopyNeverMakesASoundStoreLookDamaged`. The tests of flipped bits now delete the copy first. `store.TestAManifestsCopyOutlastsAPowerCut` shows the sync. `store.TestAStoreIsReadWholeWithTheSameHoleInItsManifestAndItsCopy` is expected to fail.

**Cost.** Each flush and compaction writes and syncs one more file. That was not measured. A store has up to two more files.

Known issue: If on every replica the same record is damaged in both a store's manifest and that manifest's copy, the shard refuses service, though its rows are intact. Nothing is deleted. Accept its loss from a backup or an archive.
