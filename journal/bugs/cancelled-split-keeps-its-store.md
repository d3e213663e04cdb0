# The store of a cancelled split stayed for ever if its node stopped before deleting it

Status: fixed

## Who found it

A review of the fix that [cancels a split](split-pins-shards-on-full-nodes.md).

## How it showed

In the simulator, a node stopped just after it had saved the map without the child. It then kept the child's store, and the log's segments, on a disk that was full.

## Cause

Only the running process knew that the shard had been a split's child. After a restart, its store looked like that of a shard whose loss was accepted, which must stay.

## Fix

While a split is under way, a note beside the log says so (`hosting/split.go`). A store with a note goes if the map has dropped its shard, and no loss has been accepted since.
The note is written when the split begins, since the disk is full by the time that it is cancelled.

## Test

`scenario.TestTheStoreOfACancelledSplitGoesThoughItsNodeStopsWhileDeletingIt`

## Cost

Each replica of a split writes one small file.
