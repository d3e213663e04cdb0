# A salvage neither read nor named a store that was kept as unreadable

Status: fixed

## Who found it

Independent testing of the operator's tools, by reading the code.

## How it showed

A node keeps a damaged store as `shard-N.unreadable` if it may hold contents that no peer has. In a scenario where that was the last copy of a shard, the salvage did not find it.

## Cause

A node offered the stores that were aside, and those of former replicas. That name was neither.

## Fix

The node offers such a store with those of former replicas, so a salvage reads it, or names it as `NOT READ`.

## Test

`scenario.TestASalvageReadsOrNamesAStoreThatWasKeptAsUnreadable`.

## Cost

Every salvage of the shard names such a store that does not open, until an operator deletes it.
