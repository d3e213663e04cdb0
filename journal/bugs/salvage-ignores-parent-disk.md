# A salvage could not reach a child's versions in its parent's stores

Status: fixed

## Who found it

Independent testing of the recovery tools.

## How it showed

A shard was split, and its three nodes then went back to snapshots from before that. The child's salvage failed, and `accept-loss` refused the parent's, which had every object.

## Cause

The salvage asked only the shard's own replicas. The parent's part was labelled with its range in the newer map, and `accept-loss` trusted the label.

## Fix

A shard without any log is taken from an ancestor's copy, and the manifest names that (`Part.source`). `accept-loss` also takes a parent's part for its child.
Both first check that the split has not ended in that copy, neither in its store nor in its log (`Census.holds`).

A parent that has ended the split is not used. Its store may lack the child's rows or their contents, nothing tells which, and its index would make it look newer than the child's own backups. Such a child is named as `EMPTY`.

## Test

`scenario.TestAChildGoesOnFromItsParentsStores`. `scenario.TestAChildDoesNotGoOnFromAParentThatHasLetItsRowsGo` guards the check.

## Cost

The part holds the parent's whole range. An earlier release can't restore a backup that has such a part.
