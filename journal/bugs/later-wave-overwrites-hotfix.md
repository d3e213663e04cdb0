# A later wave overwrote a hotfix in another directory

Status: fixed

## Who found it

The project's own review of narrow first waves admitted it. Independent testing of the rollouts showed it on real processes.

## How it showed

A first run took `site/eu/`, and a hotfix went elsewhere. A second run of the ID replaced it and exited 0, if it named another top directory, or if the first run's profile could not write all of `site/`.

## Cause

No record covered those objects, so they started from their present heads.

## Fix

A run now looks for the ID's records in all that it may read. If it finds any, or can't exclude one, it refuses to replace an uncovered head that is not older than the ID. [The regional case](regional-wave-overwrites-hotfix.md) has the design.
The heads that a narrow run records for its neighbours are marked in the same way.

## Test

`scenario.TestALaterWaveKeepsAHotfixThatNoRecordCovers`

## Cost

As for the regional case.
