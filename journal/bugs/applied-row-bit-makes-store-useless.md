# One flipped bit in the row that names a store's last entry made all of that store useless

Status: fixed

## Who found it

Independent testing of the operator's tools.

## How it showed

One replica had an empty disk, one a damaged head, and one a flipped bit in the row that says which entry its store has reached. Every head and version had an intact copy, but the shard stayed without a leader, and a salvage called it `EMPTY`.

## Cause

That row was the only record of the entry's term. Without it a store did not open even for reading, so it could not be rebuilt, lend rows, or be salvaged.

## Fix

Each checkpoint already wrote a mark with its index, in the same batch and to another file. The mark now has the term too, and a sweep leaves the last one. A store that is opened for reading goes by that mark if the row is damaged.
A store that an earlier release wrote has such a mark from its first checkpoint after the upgrade.

A plain second copy of the row was rejected. An earlier release would leave it stale after a downgrade, and the store would then pass for one at an earlier entry. Every release writes the marks, and one without a term is not used.

## Test

`scenario.TestAStoreWhoseAppliedRowIsDamagedIsRebuilt`, `TestAStoreWhoseAppliedRowIsDamagedIsSalvaged` and `store.TestAReaderKnowsTheEntryOfAStoreWhoseAppliedRowIsDamaged`.

## Cost

A byte or two for each checkpoint. Earlier releases ignore them, so the format keeps its number.
