# A manifest that was cut short was not filled from its copy

Status: fixed

**Found by:** independent testing of the manifest's copy.

**How it showed.** Each replica's manifest was truncated at another place, and its copy was whole. The shard had no leader, and a salvage saved none of 100 commits, though it named the gap.

**Cause.** The reader cut the copy to the manifest's length, and then took the manifest's end for a torn one.

**Fix.** If the manifest is empty, or ends within a piece that the copy has whole, the rest comes from the copy. A torn write can't look like that, since the copy gets a record only after its sync. [A cut between two records](manifest-cut-between-records.md) was fixed later.

**Test.** `store.TestAManifestThatIsCutWithinARecordIsFilledFromItsCopy`

**Cost.** None.
