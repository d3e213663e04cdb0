# A restore ignored a base that had been begun before the old one was damaged

Status: fixed

## Who found it

Independent testing of the fixes to recovery.

## How it showed

While one shard refused, a restore had 3 of a healthy shard's 56 versions, though the archiver had gone on copying it.

## Cause

A reader [lays a base over another of its epoch](put-back-archive-stops-healthy-shards.md) only if it starts with bounds. One that is begun beside a sound base has none, yet the archiver went on with it.

## Fix

Once it has no ready base, the archiver starts another with bounds in its place.

## Test

`scenario.TestHealthyShardsAreArchivedThoughNoNewBaseCanBeFinished`.

## Cost

What the begun base had is copied again.
