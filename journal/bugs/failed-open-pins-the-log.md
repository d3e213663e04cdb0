# A store that had once failed kept old segments until a restart

Status: fixed

## Who found it

Independent testing. Reading the code showed the same after a failed checkpoint.

## How it showed

A store did not open at the node's start, and did later. After a change of the root key, the node's purge never ended.

## Cause

The failed open pinned every segment under the shard's own ID, and nothing took those pins back. A checkpoint that failed likewise left pins for which the store had no rows.

## Fix

A store that does not open has a `wal.Guard` of its own, which is released when it opens or its replica is deleted. A replica whose store has been opened again lets go of all other pins once it has rejoined.

## Test

`scenario.TestAStoreThatHasFailedKeepsNoSegmentOnceItWorksAgain`

## Cost

None.
