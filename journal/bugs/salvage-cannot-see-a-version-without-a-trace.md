# An older head passed for current, if a salvage had lost every trace of the last version

Status: fixed

## Who found it

A review of the journal.

## How it showed

In the last copy of a shard, three separate blocks were damaged: an object's head, its last record, and that version's request. The restored cluster read the version before.

## Cause

No byte that is left names the version, or even the object if it had no other.

## Fix

The version can't come back from those disks. [Any one of the three traces is enough](salvage-puts-head-back.md) to keep it. But the older head no longer passes for current.

If a salvage has passed over some heads, and has a hole in which some request can't be read either, it stores the ranges of those heads' names as a value (`store/doubts.go`). An object in such a range answers reads and `Open`s with `damaged`, is marked in listings, and is unknown to `fleet status`, until it has a receipt beyond the holes.
So the next commit ends the doubt with no state for each object, and a range covers objects that have vanished whole. That had been the objection to marking the remade heads one by one.
Being a value, it goes with repairs, splits, backups and archives, and a seed's digest covers it. `backup combine` takes it out if it fills every hole that lacked a request.

Only the answer is withheld. The `Open` is still applied, so replicas of any release store the same. A node of 0.5 would give the head all the same, so `accept-loss` takes such a source only at feature level 4.

A commit is decided against the older head, and so takes the lost version's number, as after any loss. Its closure or receipt names that head. Refusing commits too would have left no way to mend the object.

## Test

`scenario.TestAnOlderHeadDoesNotPassForOneOfWhichNothingIsLeft`, through a repair, a split, a backup and an archive, and `TestASalvageGivesNoWrongHeadWhateverItHasLost`, on seeded damage. The others in their file check the range's ends, watches, the level and `backup combine`.

## Cost

Each sound neighbour in the range needs a commit before it can be read. A damaged block has about 30 heads, and the search for its end may pass over as many again.
