# One flipped bit in another head on each replica stopped the shard

Status: fixed

## Who found it

Independent testing of the storage. The journal had admitted it.

## How it showed

The replicas put their stores aside and back without end, though every row had two intact copies.

## Cause

Heads had to come whole from one source, since stores at different entries hold different ones.

## Fix

If no peer can be copied, a replica rebuilds the store that it has put aside, at that store's own entry, and takes only the rows that it can't read from its peers. So no heads of different entries are merged.
A later store vouches for a row by the entry that last changed it. An earlier one vouches for it if its log shows that no request in between named the object.
If one did, the earlier row is brought forward by the replica's own records, unless a session was opened after the last of them, which moves the fence and leaves no record.
Where nothing is certain the rebuild fails, and another replica's may succeed. [What is left](heads-reopened-on-every-replica.md) takes that on all of them.

Bringing all stores to one entry first was the other choice. A store can't go back, and one that is stuck on its damage can't go on.

## Test

`store.TestAPatchGivesTheVeryRowsThatAreDamagedOrNone`, `scenario.TestADifferentDamagedHeadOnEveryReplicaLosesNothing`, `scenario.TestHeadsAreRebuiltFromStoresAtDifferentEntries` and `scenario.TestHeadsThatHaveChangedBetweenTheStoresAreBroughtForward`.

## Cost

Transfers have a new request, which nodes of older releases answer with no rows. A rebuild that fails may have copied most of a store, and the next waits ten times as long as it took.
