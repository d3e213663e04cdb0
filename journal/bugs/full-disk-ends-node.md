# A store's write that found no space ended the node

Status: fixed

## Who found it

The project's own journal had admitted it. Independent testing showed that it was common.

## How it showed

Another program filled the disks quickly while commits were waiting for a checkpoint, and nodes exited.

## Cause

Pebble ends the process if it can't write its manifest, and any other write that found no space stopped the node on purpose.

## Fix

The file system under Pebble waits for room and repeats the write, as the log does, so Pebble never sees the error. A compaction is put off instead, since its own tables may be what fills the disk, and that no longer fails the next checkpoint.
A sync that fails is not repeated, since the system may have dropped the data. So a file system that reports a full disk only then still ends the node, which loses nothing.

What a node keeps as a possible last copy, and the heads, still take their space until an operator makes room. Freeing those would lose data.

## Test

`store.TestAStoreOutlastsADiskThatIsFullAtEveryWrite`. On real processes a fast filler ended one node of three before the change and none after it, in one run of each.

## Cost

While a checkpoint waits for room, its replica can't collect, or be deleted.
