# One flipped bit in a manifest made a node delete the store's tables

Status: fixed

## Who found it

Independent testing of the storage.

## How it showed

With one bit flipped in each replica's `MANIFEST`, the next start deleted up to all of the intact tables, and the shard refused service for good.

## Cause

Pebble takes a bad record anywhere in its manifest for a torn end. It opened the earlier state, and deleted the later tables as obsolete.

## Fix

A store is not opened for writing if a record follows a bad one, or if changing one bit makes the bad one intact. It is put aside, and the scrub reads the manifest too.
A torn end is normal after a crash, and can't be told from a manifest that was cut short. So the tables that an open finds unlisted stay until the replica has rejoined, and for good if contents are then missing.

A store that is only read gets the flipped bit undone in memory, so a shard recovers even if every manifest has one. That uses up some of the checksum's strength, so it is done only when no peer has a sound store.
We did not rebuild a manifest from the tables: those of a flush that was cut short would give a state that never existed. Wider damage is [filled from a copy](manifests-damaged-on-every-replica.md).

## Test

`store.TestAFlippedBitAnywhereInAManifestLosesNothing`, `store.TestAHoleInAManifestIsDamageAndATornEndIsNot`, `store.TestTablesThatAManifestHasLostStayUntilTheyAreDropped`, `store.TestAScrubReadsTheManifest` and `scenario.TestAFlippedBitInEveryManifestLosesNothing`.

## Cost

Each open and each pass of the scrub reads the manifest once more. That was not measured.
