# Tests killed a node before its checkpoint had reached the disk

Status: fixed

## Who found it

Repeated runs of `e2e` on a busy machine.

## How it showed

`TestASalvageOfALastStoreGoesPastItsFirstBlockOfRecordsAndADamagedValue` once found that "no table has those bytes". 100 more runs of its scene passed.

## Cause

By reading, the test took the store's entry from an offer of a copy. That comes from a snapshot, which sees rows that Pebble has yet to flush.

## Fix

The helper asks for the entry that is durable.

## Test

Four tests use that helper. None forces the race.

## Cost

None.
