# Before `finish-upgrade`, a restored state directory let a write commit after `reconcile`

Status: fixed

## Who found it

Independent testing.

## How it showed

At feature level 3, a `commit` waited for its input, `reconcile` ran, and a newer version committed. The state directory was put back, and the old write replaced the newer version.

## Cause

Below level 4 no shard records an `Open`, so its only trace was in the directory.

## Fix

[No write is served below level 4.](../no-client-below-level-4.md)

## Test

`node.TestOldLevelsAreServedOnlyWhatTheyNeed` and `scenario.TestNoClientIsServedUntilAnOldLevelIsRaised`.

## Cost

An upgrade from 0.5 needs a stop.
