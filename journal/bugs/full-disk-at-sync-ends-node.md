# A node exited if a full disk showed only at the sync

Status: fixed

## Who found it

A review of the manual.

## How it showed

On a simulated disk that reports no room only at the sync, as NFS does, the node exited.

## Cause

The system may drop what a failed sync was to write, so repeating the sync proves nothing. The node stopped instead.

## Fix

The log and the stores write the same bytes again, at the same place, before they repeat the sync (`wal/log.go`, `pebblefs/full_disk.go`). A compaction is put off instead. Any other failure to write a manifest still stops the node, since its outcome is unknown.
Starting the node again within its process was rejected: Pebble can't be closed once a write of its manifest has failed.
The first fix missed the syncs in the middle of a large table, as independent testing showed. It also missed the syncs of directories, which have no bytes to write again.
The log now makes its new segment again. A store repeats the sync, as a new process would, and then checks that its new files are still there (`pebblefs/full_disk_dirs.go`). If the system has dropped one, the disk has lost a write, and the node stops as for any such fault.

## Test

`scenario.TestANodeOutlastsAFullDiskThatShowsOnlyAtTheSync` and `store.TestAStoreOutlastsAFullDiskThatShowsOnlyAtTheSync`. Directories are in `store.TestAStoreOutlastsAFullDiskAtTheSyncOfADirectory` and `wal.TestAWriteThatFindsNoRoomCanBeMadeAgain`. A start is in `scenario.TestANodeStartsThoughItsFirstSyncFindsTheDiskFull`. No real NFS was tried.

## Cost

A store keeps each table of a checkpoint or a copy in memory until it is synced. That was not measured.
