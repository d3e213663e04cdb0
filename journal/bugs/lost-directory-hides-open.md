# A write replaced a newer version after an `Open` that its state directory had lost

Status: fixed

## Who found it

A comparison of [the shard's record of `Open`s](../opens.md) with what the stamp of release 0.5 had stopped. No release had the bug.

## How it showed

A `Put` was cut off, the object was opened with the same state directory, and the `Open`'s mark was erased. The `Put` then committed, in each of these cases:

- The directory or its log had been removed before the `Open`, or put back to a copy from before its first write.
- Another directory of that name had opened the object since.
- The `Open` had another name.

## Cause

The shard kept only a name's last `Open`, and a write passes one of another directory. A directory's identity was a record of its log, so a new log made it another directory.

## Fix

The shard also keeps each directory's last `Open`, whatever its name. The identity is in the lock file, and is there before a write begins.
A write holds a lock on that file, which no copy has. If the path no longer shows that lock and that identity, any unknown `Open` of the write's name stops it.

That left [a stand-in directory that leaves no trace](write-passes-stand-ins-open.md).

## Test

`ledgerlock.TestNothingHidesAnOpenFromAWriteOfItsDirectory`, and `intent.TestAWriteIsStoppedByTheOpenOfWhateverDirectoryWasAtItsPath` on real files.

## Cost

An `Open` takes a third record, and each directory that has opened an object a row. A client that was idle reads the lock file before it writes.

## A case that the fix missed

A second reading found that a copy of a directory repeats the token of an `Open` that has failed in the original. A write there took the copy's `Open` for that one, and passed it even if the shard had answered it before.
Release 0.6 let an answer stop the write whatever the token was, which left [the write that has had none](write-passes-open-with-repeated-token.md).
