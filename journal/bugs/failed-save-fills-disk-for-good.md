# A client filled a small disk with its own garbage

Status: fixed

## Found by

Independent testing of the library and its commands.

## How it showed

On a disk with 600 KiB free, one commit that was too large, or about 1,200 small ones, left no space. Every later write failed, also after a restart.

## Cause

A failed append left its bytes in the log, and a mebibyte of garbage was allowed whatever room there was. The only cure was a rewrite, which needs room for a second file.

## Fix

On Linux the log is rewritten once it is mostly garbage and larger than the disk's free space. After a write that runs out of space all the same, the torn end is cut off. If that leaves too little, the log is cut at the last point where it held exactly the intents that are still open, and is then rewritten from memory. Its marks and heads are [written at the cut](full-disk-cuts-mark-and-proofs.md) first. If a new log does not fit, the writer appends to the old one. This also mends a disk that an older release has filled.

A file in reserve was rejected, since it would not help those disks, and would take room on every other.

## Test

`intent.TestGarbageNeverFillsASmallDiskForGood`, `intent.TestALogThatHasFilledItsDiskTakesIntentsAgain` and `intent.TestACutLosesNoIntentAndRevivesNone`.

## Cost

One `statfs` for each write to a log that is mostly garbage. That was not measured.
