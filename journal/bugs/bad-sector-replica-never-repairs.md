# A bad sector under an old receipt kept a replica out for good

Status: fixed

## Who found it

Independent testing of the storage.

## How it showed

The replica failed on the same entry at every try, and after a restart.

## Cause

The I/O error passed for trouble with the machine, so the replica was tried again and never repaired.

## Fix

A read of a store's file that fails twice in a row with `EIO` is damage, whoever was reading. That is decided in the file system under Pebble, where a read can be told from a write. That covers the manifest at an open too. A bad sector under the saved map or the data directory's marker kept the node from starting, and now counts as damage to those.

## Test

`store.TestABadSectorIsDamageToEveryReader` and `hosting.TestABadSectorUnderTheSavedMapStopsNoStart`.

## Cost

A disk that fails reads for a moment may cost a copy of a store.
