# After a crash, entries of a replaced log could be taken to follow a copied store

Status: fixed

## Who found it

Reading the code, during independent testing of the storage.

## How it showed

It was never seen. It needs a crash between the copy of a peer's store and the write of the new log, with the oldest segment starting just after the store's entry.

## Cause

A start does not know the term of the entry before the first that it finds, and took the store's.

## Fix

Entries follow a store only if the log shows that it had the store's entry: by an entry of the same term, by its commit index, or by the promise that stood when the first of them was written, which each segment repeats. Otherwise the replica is stale, and repairs itself.

A first fix refused only entries of an earlier term than the store's. A review of the journal pointed out that a replaced log can go on in a later term too, and the test showed three such logs.

## Test

`replica.TestEntriesFollowAStoreOnlyIfTheirLogHadItsEntry`.

## Cost

An intact replica asks a peer for its log if two later leaders in turn wrote the entry after its store's, just at the start of its oldest segment, and it stopped before it wrote a higher commit index.
