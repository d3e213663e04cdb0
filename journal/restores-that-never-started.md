# What a restore takes from the record, and what it does where it can't know

## The problem

Testing of release 0.6 found nine wrong restores with two roots. A restore that had never started passed for the last cluster. And where the evidence was short, a restore guessed a range, or refused the only source.

## Restores that never started

A restore claims the record before its cluster starts, and its claim stores the new cluster's whole access log. That has three kinds of change: its source's history, what it has found elsewhere, and its own choices.

| Option | Why not |
|---|---|
| Test `MayHaveServed` wherever the record is used, as release 0.6 did | Five places did so, each in its own way, and the choice of the root key did not. |
| Leave an unstarted claim's changes out | Its source's log may be the only copy of a revocation. |
| Tell its own changes by their time and author | That is a guess, and it can't tell a key that was ended in doubt from a revocation that was found. |
| Take the claim's floor, and its word that access was proven | A first restore from an old backup has no such proof, although the anchors that it retired could have proved a better source. |
| **Record the three kinds' lengths, and what the anchors have shown** | Chosen. |

So the next restore decides from the state before the claim, and from the old anchors' testimony, just as if those still answered. The checker compares every plan after an unstarted restore with the plan that would have been made without it, for all histories of two events. A run with three found one more choice among the changes that we had counted as found: the key that is ended for a token of a log that has parted.

## What a restore can't know

We first meant to delete the reading of losses from the admin log, and to refuse a source from before a loss with no cut. But a refusal of the only source loses everything for a few objects' sake. Halving each range at a split is exact only if the split ended, and no act says that.

So there are three answers for a verdict. One that is known to be given up is left out. One that is known to be true is kept. Any other is kept in its history, and the shard vouches for neither its ID nor its head. That needed one more kind of value beside a salvage's doubts, and one test in the verdict table.
In the checker's 1,537 histories of three events, with each source and 16 mixes of evidence, 17,962 verdicts are left out and 17,813 are put in doubt. None is in doubt while the record is there.

A doubt is a value of the store, and a store that is at no entry has no values. A young shard's salvage is like that. We thought of carrying the doubt in a log entry or in the map, but the first needs a new request, and the second does not follow a split. A log's first entry is always empty, so such a seed's store is put at that entry instead.

For a salvage's unproven entries we shorten the log, and do not empty them in place as a cut does. The recorded cut is then exact, so no later restore from another source brings those IDs back.
