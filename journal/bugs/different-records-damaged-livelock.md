# Retries that met different damaged records kept every repair from finishing

Status: fixed

## Who found it

Independent testing of the storage.

## How it showed

Each replica put its store aside and back up to four times a second, and the shard had no leader.

## Cause

A repair asked only for stores that were in place, and a store that was put back failed again at once on the same entry.

## Fix

The [rebuild](heads-damaged-on-every-replica.md) reads its peers' stores whether they are in place or aside. A store that fails again after it was put back stays aside for ten election time-outs, and none is put back while a peer reads it.

## Test

`scenario.TestRetriesThatMeetDifferentDamagedRecordsAreAnswered`.

## Cost

On real processes the shard served again 3 s after the retries, in one run.
