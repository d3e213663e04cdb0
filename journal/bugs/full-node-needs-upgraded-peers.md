# Deleting objects does not free a full node while its peers run release 0.4

Status: open

## Who found it

Independent testing of upgrades.

## How it showed

Only a full node was upgraded, and its objects had been deleted. It stayed full, as a node of 0.4 does.

## Cause

A full replica takes no entries, so it gains from deletions only by replacing its store. It does that once most of its group has passed a check that reads past the caches, and [0.4 has no such check](full-node-waits-for-check-of-04.md).

## Fix

Not tried. A whole copy from a peer can't stand in for the check, since it may have come from a cache that hides damage. The replica could then delete the last copy of something.
Upgrade the peers.

## Test

`replica.TestWholePeersOfRelease04LetAFullReplicaReplaceItsStore` is expected to fail. It covers only the check, and runs no node of 0.4.

## Cost

None yet.
