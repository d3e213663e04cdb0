# One flipped bit in each store's OPTIONS file stopped the shard

Status: fixed

## Who found it

Independent testing of the storage.

## How it showed

All three stores were put aside and none could be read, though that file holds no data.

## Cause

Pebble compares its options with those that it saved, in a file with no checksum.

## Fix

Pebble is shown an empty file in its place. The options come from the code, and the store's format has its own markers. Nothing is removed, so a salvage still changes nothing.

## Test

`store.TestDamagedOptionsKeepNoStoreFromOpening`.

## Cost

None.
