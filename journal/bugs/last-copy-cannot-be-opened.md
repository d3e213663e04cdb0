# A source that can't be cut opens in no cluster

Status: fixed

## Who found it

An independent test of `restore`, with a contents retention.

## How it showed

A loss had given up an object's last version, and the source's retention had dropped the one before. `restore` refused the source for that one object, and told the admin to use another. `--rehearsal` failed in the same way, so with no other copy only `backup extract` was left, for one known name at a time.

A rehearsal of a source from before a restore by release 0.4 had the opposite fault: it passed in silence, though the real restore refuses.

## Cause

A rehearsal cut its seeds as a real restore does, although no client takes a verdict from its CA.

## Fix

At first a real restore only named a way out, which was to rehearse, and to commit the contents to a new cluster. Independent testing of release 0.6 pointed out that this lost all history and every profile for one object's sake.

Now the restore goes on. If only the contents of the version before were dropped, the head gets a placeholder. If its receipt was too, a record of missing versions stands for it, with the number and the hash that the version after has. Either head is doubtful until the next commit, and the plan names the object.

## Test

`store.TestAHeadThatARetentionHasDroppedIsPutBackAsDoubtful` and `e2e.TestAHeadThatCannotBePutBackCostsNoOtherObject`.

## Cost

The plan reads each part that it shortens a second time.
