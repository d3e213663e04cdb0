# After a crash, entries of a replaced log could be taken to follow a copied store

Status: fixed

## Who found it

Reading the code, during independent testing of the storage.

## How it showed

It was never seen. It needs a crash between the copy of a peer's store and the write of the new log, with the oldest segment starting just after the store's entry.

## Cause

A start does not know the term of the entry before the first that it finds, and took the store's.

## Fix

Entries of an earlier term than the store's are not taken to follow it, so the replica is stale and repairs itself. A replaced log whose next entry has a later term is still not recognised.

## Test

`replica.TestEntriesOfAnEarlierTermDoNotFollowAStore`.

## Cost

None.
