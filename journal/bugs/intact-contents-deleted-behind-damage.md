# A repair deleted the last intact copy of contents that lay behind a damaged neighbour

Status: fixed

## Who found it

Independent testing of the storage.

## How it showed

Two versions of one entry each had one intact copy. A replica took a placeholder for the second, and deleted its own store, which had that version.

## Cause

A chunk's contents were read with one iterator, which stops at the first damaged block. The search took that for the absence of the rest.

## Fix

Each position is looked up alone. If a search finds nothing, and has met damage or unlisted tables, the store is marked, and becomes `shard-N.unreadable` once it has been replaced. It is not renamed at once, since the repair may still have to put it back.

## Test

`store.TestContentsBehindADamagedNeighbourAreStillSent` and `scenario.TestAStoreThatCouldNotBeSearchedIsKept`.

## Cost

A store that is kept takes its space until an operator deletes it. Mending a chunk takes 32 look-ups, which was not measured.
