# Heads are a cache of the records

## The problem

Records never change, and have one position on every replica, so any peer can mend them. Heads are overwritten, so two stores at different entries could hardly vouch for each other's.
Heads could have been remade from records but for one thing: an `Open` moved a fence and left none.

Four repairs had grown around that gap: patches from earlier stores, bringing a head forward, applying a peer's log in memory, and guessing a flipped bit with a peer's agreement.
Each had a counterexample, and [two](bugs/heads-damaged-in-overlapping-tables.md) [bugs](bugs/rotation-between-checkpoints-stops-rebuild.md) stayed open.

## The record

| Question | Options | Chosen |
|---|---|---|
| Its form | A short kind of its own, or the `State` statement that answers the `Open` | The statement, without its nonce. It is about 50 bytes longer, but needs no codec, and says where and when it was decided, which a reader of the records wants. |
| What a retention keeps | Each object's last record of any kind, or its last `State` if no receipt follows that | The second. The first would keep closures below the floor for good. |

So a remade head can differ from the lost one in what only a dropped closure had: an ID below the floor, a fence that had been brought up to the epoch, and the entry that last changed it.
None of those bears on a verdict. The simulator compares everything else, in every store, at the end of every seed.

A commit that carries its `Open` has its receipt, and nothing more. The path of a commit gained one comparison.

## Restating

| Option | Outcome |
|---|---|
| The leader lists the names and logs one request for each | A last request would have to say that all were applied, which the log does not show. |
| Restate only the objects whose fence differs from their receipt's | It saves about 100 bytes an object, and costs a read of the disk for each, while commits wait. |
| **One request, with no arguments, restates the next 4,096 objects** | Chosen. Repeating it is harmless, and it goes on after any restart or change of leader. |

Replicas differ in which rows of a child they still have, so only owned objects count toward a step. A child copies only values from before its split, so no step is taken during one.
A salvage's holes may have taken a `State`. The replica that plants such a part drops the value that says "complete", and the shard restates again. We nearly missed that: a remade fence would have had another number than its peers'.

## Borrowing records from a later store

A rebuild took records only from stores that were not later. So if the newest store had lost its newest records, and the oldest an old one, neither could be rebuilt.
A later store may have dropped what the earlier one still needs in three ways, and each is now a recorded fact:

| Dropped | The fact |
|---|---|
| A superseded refusal | Its empty place says which entry superseded it. That takes the byte that was already there, unless the distance is over 126 entries. |
| History | The lender's horizon |
| A child's rows | The last hash that the lender keeps |

We first missed that a row with no record left was dropped whole, with that sign: by the copy of a split parent, which a review showed to commit a closed ID, and by a retention. Both now keep such a row.

The last two are values, and a lender may have lost both rows of those. So the applied row repeats them. That also replaced asking the peers for a damaged store's splits.

## What was deleted, and what was not

Gone: patches from earlier stores, `forward.go`, `forward_values.go`, both `rehearse.go`, every guess at a bit of a head, and the protocol in which two replicas agreed on a guess.

Three pieces stay, because without them a scene that recovers would end in a loss:

- **A flipped bit in the last copy of a receipt or a wrapped key** is still corrected, but only where SHA-256 or the key's authentication proves the result (`store/correct.go`). Without that, the bit costs a block of about 30 verdicts, or the shard.
- **A flipped bit in a manifest** whose copy lacks the record is still corrected if the tables bear it out. The copy is not synced, so it may lack the last ones.
- **A patch from a store that is not earlier** (`store/patch.go`) serves a value that has lost both rows, and the heads of a shard that has yet to restate.

Two scenes recovered before, and no longer do by themselves:

- Before a shard has restated, if every store is at another entry, and has a damaged head that has changed in between. A salvage remakes those heads, and names the end of the log that it leaves out.
- If the earliest store has lost both rows of a value that has changed since, and every later one has lost both rows of a value too. That takes two damaged files on each surviving disk, and no salvage can then read the shard's keys.

A salvage with holes and with damaged heads that no later store can patch also ends its log early, where an earlier store could sometimes help. A remade head may lack an ID from a hole, so a retry of it could be closed.

## What the simulator found

Random tables of every store are now damaged at once (`sim/decay_stores.go`). In its first 300 seeds, 3 failed in the same way: a replaced store was deleted without a sync of its directory.
A loss of power brought it back, after the segments that it pointed into had gone, and a later rebuild started from it. No answer was wrong.

## Costs

`BenchmarkApply`, with 300,000 commits, in turns: 2,500, 2,400 and 2,900 ns of processor time before, and 2,500, 2,100 and 2,767 after. Both log 1,354 bytes and store 246.5.

A last store of 14 million records and 2.4 GB, with six tables of heads zeroed, rebuilt itself in 211 s, at the lowest priority on an overloaded machine. A rebuild still copies the whole store, even if only heads are damaged.
