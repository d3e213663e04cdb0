# History retention: replicas that collect apart must decide alike

## The problem

[retention.md](retention.md) left every verdict in place, about 170 B a commit, so the disk never levelled off. Dropping a verdict is safe only below a floor.
Three things made that harder than dropping contents: the floor needs a clock, look-ups that feed a decision must not depend on how far a replica has collected, and heads are scattered through the oldest records.

## Which clock

| Option | Outcome |
|---|---|
| The leader's wall clock, less the retention | One wild clock makes every new ID too old, for ever, since a floor never falls. |
| The same, limited to the monotonic time since the last step | The first step has nothing to be limited by. |
| A majority of wall clocks | One bad time server moves them all. |
| **The admin's clock when the retention is set, plus monotonic time, never past the leader's wall clock** | Chosen. Every error makes it late. |

The price is that time for which a whole shard is down is lost until the admin sets the retention again. An alert says when.

Our first draft also aged history by that clock. Writing the checker's rule showed the hole: a leader whose wall clock is behind holds the clock back, the next one
jumps it forward, and versions would go early. So each mark in the log now has its own age, to which only measured time is added, by compare-and-swap.

## What is kept

A client names the newest head that it has seen with every request, and the shard compares that with its chain. If one replica still had that version and another did not,
one would refuse the commit and the other make it. So what is *kept* is defined by a horizon in the replicated state, and the bytes follow later.
An ID's record needs no such care: a verdict and "too old" both change nothing.

We first meant to follow each receipt's link and drop the one before it, as the contents sweep does. But a replica that copies a peer never sees the receipts that the peer
has dropped, and would keep its own old heads for ever. The rule is now stateless: keep each object's last receipt before the horizon, and any record whose ID is above the floor.
Each step reads those survivors again, about one record an object. It also keeps a long-standing version for one retention after a bad write replaces it.

## Tombstones of attempts

A refusal is dead once its ID has a later record. We drove one store with 400,000 IDs, each refused three times and then committed, twice each, on a busy shared machine:

| Version | Store, B an ID | CPU an ID, µs |
|---|--:|--:|
| Keep them | 676 | 7.5 to 9.4 |
| Rewrite their rows after the checkpoint | 686 | 10.9, 11.4 |
| **Leave them out of the checkpoint, and rewrite only rows from earlier ones** | 199 | 8.6, 8.2 |

The first attempt passed its tests and saved nothing. Records are ingested straight into Pebble's last level, and the smaller rows stayed above them.

## What the simulator showed

Its clocks differ by up to 20%, and its retentions are a second long, so a fresh ID was sometimes too old. Nodes now tell clients the least date for a new ID, but an idle client with a slow
clock can still be overtaken. That takes a retention as short as the clocks' disagreement, so we left it. The simulator's last commit may try again after "too old", and the checker
now rejects that answer unless a retention explains it.

## Calls that took minutes

Our first long run, of 16 million commits on one overloaded machine, reported calls of several minutes and a storm of 22.6 s. We suspected collection.
Reading the harness gave another cause for the minutes. A replay that timed out was not tried again, and 1,490 did. The figures time an ID from its first offer to its verdict,
so each counted until the same change happened to be replayed once more. That run's records are gone, so we could not confirm it there. A replay now asks until it has an answer.

On separate machines, with 42 million commits, the slowest call outside the storm took 4.6 s. Sorting the slow calls by load machine settled where: but for the first seconds, every stall was on one machine, or by chance two,
and none on the nodes. Collection costs about 4 ms at p50, and 10 ms at p99. That is an upper bound, since the appliances began to rewrite their own logs at about the same time.

## What a large store showed

A wiped replica began its sweep of contents at the start of all that it had copied. With 50 million records that took minutes, in which it dropped nothing new, and one run filled its disk.
A copy into an empty store is now swept as far as its sources were. We have tested that on a small store only.
