# A loss that went on from an empty shard hid what it had given up

Status: fixed

## Who found it

Independent testing of the operator's tools.

## How it showed

A shard was split off, lost, and accepted from a salvage in which it was empty. A later `accept-loss` took a backup of its parent, and brought back IDs that could never commit. Restores did the same.

## Cause

Both checks assumed that a later shard has all that its ancestors had. An empty one has nothing.

## Fix

A loss or a restore that keeps no entry gives up those of every earlier shard and cluster with that range.

## Test

`rescue.TestALossFromAnEmptyShardGivesUpWhatItsAncestorHad` and `lineage.TestARestoreOfAnEmptyShardGivesUpAllThatCameBefore`.

## Cost

None.
