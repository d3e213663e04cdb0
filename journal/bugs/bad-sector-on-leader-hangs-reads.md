# A bad sector on the leader made an object unreadable until the next scrub

Status: fixed

## Who found it

Independent testing of the storage.

## How it showed

`get` had no answer in 60 s, while two replicas were intact and the status was healthy.

## Cause

Only the scrub took an I/O error for damage. A reader parked its call, which came back to the same leader.

## Fix

A read of a store's file that fails twice in a row with `EIO` is damage, whoever was reading. That is decided in the file system under Pebble, where a read can be told from a write.

## Test

`store.TestABadSectorIsDamageToEveryReader`.

## Cost

A disk that fails reads for a moment may cost a copy of a store. On real processes the read was answered after 0.5 s, in one run.
