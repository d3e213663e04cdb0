# One flipped bit in the last disk's saved map cost a salvage a shard, or everything

Status: fixed

## Who found it

Independent testing of the operator's tools.

## How it showed

A shard had been split, one disk survived, and a bit flipped in its `0-map`. Soon after the split, the salvage lacked the child, and 10 of 20 commits. Later it failed, and saved nothing, though every store was intact.

## Cause

A damaged map was dropped, to be fetched again. A node that waits for its anchors never read the map in its own replica of the control group. It also chose once which shards to offer, and kept to those when it learned a newer map.

## Fix

When a node opens its disk for a salvage, it reads the control group's store and committed entries, and learns their map. It opens the shards of each newer map that it learns.
A salvage without the control group starts again if a newer map has turned up by its end. A node that has no replica of that group has a [spare copy of the map](salvage-takes-given-up-epoch.md).

## Test

`scenario.TestASalvageTakesTheMapFromTheControlGroupsReplica` and `TestANodeOffersTheShardsOfAMapThatItLearnsLater`.

## Cost

A salvage that finds a newer map copies the shards again.
