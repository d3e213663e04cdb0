# After an interrupted accept-loss, a salvage took nothing from an intact disk

Status: fixed

## Who found it

Independent testing of salvages and losses.

## How it showed

`accept-loss` was killed after it had changed the map, and its source was lost with the admin's machine. A new salvage was empty, though one node had kept the old shard's store with every commit.

## Cause

A salvage followed a shard's parents, but not the shard that it had replaced. A node offered kept stores only of shards in its map.

## Fix

A salvage whose shard has nothing turns to every shard that has had the range, newest first (`rescue/ancestors.go`). It mends their damage as it would a shard's own. The plan for such a shard names those stores too.

If the successor was never released, all of the old log is taken. Otherwise it may have served, so the log is cut where the loss was accepted, and a store that is past that entry is only named.

## Test

`scenario.TestASalvageTakesTheKeptStoresOfAShardWhoseSuccessorNeverGotItsSeed` and `TestASalvageTakesKeptStoresOnlyUpToTheLossThatWasReleased`.

## Cost

None, unless a shard's own copies are empty.
