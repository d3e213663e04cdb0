# A node exited if a full disk showed only at the sync

Status: open

## Who found it

A review of the manual.

## How it showed

On a simulated disk that reports no room only at the sync, as NFS does, the node exited.

## Cause

The system may drop what a failed sync was to write, so repeating the sync proves nothing. The node stopped instead.

## Fix

The log and the stores write the same bytes again, at the same place, before they repeat the sync (`wal/log.go`, `pebblefs/full_disk.go`). A compaction is put off instead. Any other failure to write a manifest still stops the node, since its outcome is unknown.
Starting the node again within its process was rejected: Pebble can't be closed once a write of its manifest has failed.
The first fix missed the syncs in the middle of a large table, as independent testing showed. A node still exits if the sync of a directory finds no room, since there are no bytes to write again.

## Test

`scenario.TestANodeOutlastsAFullDiskThatShowsOnlyAtTheSync` and `store.TestAStoreOutlastsAFullDiskThatShowsOnlyAtTheSync`. `store.TestAStoreOutlastsAFullDiskAtTheSyncOfADirectory` is expected to fail. No real NFS was tried.

## Cost

A store keeps each table of a checkpoint or a copy in memory until it is synced. That was not measured.
