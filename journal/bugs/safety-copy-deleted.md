# A node's start deleted an operator's copy of a store

Status: fixed

## Who found it

Independent testing of backups.

## How it showed

`data/store/shard-1-saved` was gone after the next start, and the log did not name it.

## Cause

The name was parsed with `Sscanf`, which ignores what follows the number, so it passed for a removed replica's store.

## Fix

Only names of the exact forms that a node makes count, and each deletion is logged. Stores that are aside were matched by a prefix too, so `shard-1.damaged.bak` was deleted after a repair, and no longer is.

## Test

`scenario.TestAStartLeavesAnOperatorsCopiesOfAStoreAlone`.

## Cost

None.
