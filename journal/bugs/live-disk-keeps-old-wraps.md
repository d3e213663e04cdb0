# A live disk keeps keys under a root key that has been given up

Status: open

## Who found it

A review of the journal.

## How it showed

After `keys root use`, the old root key still opened a generation's key in a node's data directory.

## Cause

The rows are wrapped again, but log segments and uncompacted tables keep their earlier values.

## What was tried

Nothing is changed. A fix would have to compact every store, and overwrite each segment that is kept for reuse, or as a shard's second copy. The blocks of deleted files would still hold the keys. The manual has the nodes wiped in turn after a leak.

## Test

`e2e.TestNoLiveDiskKeepsAKeyUnderARootKeyThatWasGivenUp` is expected to fail.

## Cost

None.
