# Deleting objects does not free a full node while its peers run release 0.4

Status: fixed

## Who found it

Independent testing of upgrades.

## How it showed

Only a full node was upgraded, and its objects had been deleted. It stayed full, as a node of 0.4 does.

## Cause

A full replica takes no entries, so it gains from deletions only by replacing its store. It does that once most of its group has passed a check that reads past the caches, and [0.4 has no such check](full-node-waits-for-check-of-04.md).

## Fix

Release 0.6 runs beside no machine of 0.4: such a peer is refused at its hello, and a cluster of 0.4 is upgraded with every machine stopped. So every peer can do the check.

We did not make it work beside 0.4. A whole copy from a peer can't stand in for the check, since it may have come from a cache that hides damage. The replica could then delete the last copy of something.

## Test

`scenario.TestOnlyMachinesAndAdminsAreRefusedByTheirLevel`

## Cost

A cluster of 0.4 has no rolling upgrade to 0.6, but by way of 0.5.
