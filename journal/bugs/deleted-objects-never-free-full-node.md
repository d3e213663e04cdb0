# Deleting objects never freed a full node

Status: fixed

## Who found it

Independent testing of full disks, on release 0.4.

## How it showed

Under a contents retention, the objects that had filled one node were deleted. Its peers shrank, and it stayed out of its shard.

## Cause

It had to learn of the deletions to free space, and needed space to learn of them.

## Fix

The replica reads a whole copy from each of a majority of its group, without keeping it. That shows that they are whole and past the end of its log, and measures them. If they are smaller than its own store by its part of what the node must free, it deletes its store, and repairs itself as a wiped replica does (`replica/full_store.go`). Shards that were split from it are checked first.
Dropping only the contents that the peers have dropped was rejected: the store would have heads without contents, which a salvage or a peer's copy could pass on. Comparing the sizes in the statuses was rejected too, since those count rows that are dropped and not yet compacted.
A replica that has promised more since the reading keeps its store. At first it did not reopen that, and so would have applied the entries after its last checkpoint twice.
The first version also trusted the copies alone. Independent testing had the peers answer from Pebble's cache over damaged blocks, and the last intact copy of a head was deleted. Each source now passes a check too.

## Test

`replica.TestAStoreThatIsKeptAfterAllGoesBackToItsCheckpoint`, `scenario.TestDeletingObjectsFreesAFullNode`, `scenario.TestAFullNodeReturnsThoughItRestartsAsItsStoreGoes` and `scenario.TestAFullNodeKeepsItsStoreUnlessAMajorityIsWholeWithoutIt`.

## Cost

Until the new copy ends, the shard lacks one outdated copy. Under a retention, a replica that stays full spends up to an eleventh of its time reading its own store and its peers', as background work.
