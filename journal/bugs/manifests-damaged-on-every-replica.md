# A hole in every replica's manifest stops the shard

Status: open

Known issue: If the file that lists a store's tables has more damage than a flipped bit on every replica of a shard at once, the shard refuses service. Its tables are kept, but only a backup or a salvage of an earlier state brings it back. The scrub repairs such damage while one replica is sound.

## Who found it

The work on [flipped bits in manifests](manifest-bit-deletes-tables.md).

## How it showed

With 16 bytes zeroed in the middle of each manifest, every store is put aside, and can be read only as it was before that record.

## Cause

Only the manifest says which tables make up a store, and in which order the ingested ones count. Each replica has other tables, so no peer's manifest helps.

## What was tried

A flipped bit is undone by its checksum. We weighed listing all tables in the directory, and did not build it: the tables of a flush that was cut short would give a state that never existed, and so wrong verdicts.

## Test

`scenario.TestAHoleInEveryManifestLosesNothing` is expected to fail.

## Cost

None.
