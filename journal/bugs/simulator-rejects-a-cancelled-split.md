# The simulator took a cancelled split for a lost replica

Status: fixed

## Who found it

`.ci/long`, with seed 214947128.

## How it showed

"node-3 has deleted the replica of shard 2, which still votes as of entry 0".

## Cause

The checker was wrong. A split was cancelled, and its child left the map before it had got its range. The checker let a replica go only after its own group had dropped it, and waited for every shard of its first status to catch up.

## Fix

A child's replica may be deleted if it has promised no entry, the child was never offered its range, and the map lacks it. The run fails if that child is offered its range later. The recovery does not wait for it.

## Test

`go test ./internal/testing/sim -run Replay -seed 214947128` failed before, and passes. No story keeps these faults.

## Cost

None.
