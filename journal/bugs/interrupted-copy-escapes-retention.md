# What an interrupted copy had brought escaped the retention

Status: fixed

## Who found it

Independent testing.

## How it showed

A node was killed while it copied a shard into an empty store. Three retentions later that store had 156 MiB, and its peers' had 14.

## Cause

A copy into an empty store took over its sources' place in the sweep. An earlier copy's contents lay before that place, where no sweep looks.

## Fix

It takes that place over only if no other copy has brought contents, before it or meanwhile. Otherwise the store sweeps from its start. Deleting the leftovers would also have worked, but they may be the last copy of contents that the sources have lost since.
All marks of a copy have one age, so a sweep's step is now also bounded by the contents in tables, at 512 MiB.

A store that 0.6 left in that state keeps those contents until it is replaced.

## Test

`store.TestARetentionDropsWhatAnInterruptedCopyHasBrought`

## Cost

Such a store sweeps all that it has copied, once.
