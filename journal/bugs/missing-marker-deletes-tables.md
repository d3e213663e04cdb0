# A store that lacked one empty file was wiped at the next start

Status: fixed

## Who found it

Independent testing of the storage.

## How it showed

After a copy that left out `marker.manifest.*`, the node deleted all tables of the shard's last copy.

## Cause

Without that marker Pebble makes a new database, and deletes the tables that it finds.

## Fix

Tables without a marker are damage, and the store is put aside. A reader does without either of Pebble's markers, and takes the newest manifest that was finished, since the very newest may be half written. The replica, or a peer, copies the store from there.

## Test

`store.TestAStoreWithoutItsEmptyFilesLosesNothing` and `scenario.TestTheLastCopyOfAShardOutlivesItsMissingMarkers`.

## Cost

Such a store is copied once, in full.
