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

Both refusals go through one function. A real restore names the way out, which is to rehearse, and to commit the contents to a new cluster. A rehearsal goes on, and says that it may have changes that were given up, and that a real restore refuses.

We did not give such a head a placeholder, as a salvage does for damaged contents. That would serve only for a contents retention: after a history retention, the source can't say which version the cut kept.

## Test

`e2e.TestASourceThatCannotBeCutStillGivesItsContentsToARehearsal`

## Cost

The new cluster has no history, and every client needs a new profile. The refusal for a retention comes only once the plan is confirmed, though before anything has changed.
