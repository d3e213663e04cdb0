# If no map of an accepted loss was left, a salvage took nothing from the new shard

Status: fixed

## Who found it

Independent testing of the fixes to recovery.

## How it showed

A loss was accepted, and the new shard confirmed 11 commits. Every node but one then lost its disk, and that one both of its map files. The salvage named the new shard under `NOT READ`, and had none of the commits.

## Cause

A salvage takes its shards from a map, and from [the splits that a parent's copy shows](restored-parent-drops-childs-range.md). The shard that was lost knows nothing of its successor. A successor's log can be replayed only with its epoch, its range and the entry at which the epoch starts, and only the map had those.

## Fix

Each store of a shard that a loss or a split has made keeps a map in its own directory. A node that starts with a store whose shard its own map lacks learns that one.

We considered a row in the store with only the shard's record of the loss. It would be missing until the first checkpoint, and the salvage would have had to make up a map around it.

## Test

`scenario.TestASalvageTakesASuccessorThatNoMapIsLeftOf`.

## Cost

One file in each such store, which is written twice. If the disk has no room for it, the node warns, and writes it when it next opens the store.
