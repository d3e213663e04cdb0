# What one client can take from a node

## The problem

A client may send anything. We had held it to that for answers, and not for cost. One read-only appliance could do all of this:

| It sent | And |
|---|---|
| Good evidence, with bytes after the signature of its certificate, which Go's parser ignores | The leader kept each spelling for good: 695 MiB in 22 s |
| A watch on version 0 with a hash | The leader said "moved", the read said "not moved", and the node followed again at once. Others' watches waited 11 to 18 s. |
| Connections, after it was revoked | It held every slot. They were closed once a minute. |
| 16 connections with 65,536 watches each | Nobody else could watch |
| 512 listings at a time | Nobody else could list |

## Why the checks missed it

Every check asked whether an answer was right, and whether a call ended. None asked what a request left behind, or what it cost a neighbor.
The simulator's clients use the library, which sends none of these. The new tests in `internal/testing/scenario` send raw frames, and measure
the live heap, the entries that an idle shard commits, and what a second name can still do.

## Caches

We could have refused all but the canonical spelling of a certificate. That rests on knowing every liberty that the parser takes, now and later.
Instead, a certificate that arrives inside a proof never joins the signers. It goes in one of 16 slots. That also covers a program that verifies others' verdicts.

We then read every map and slice that a request can grow.

| What | Finding |
|---|---|
| A connection's map of watches, and an object's list of watchers | Go shrinks neither. Twelve connections with one watch each, which had had 20,000, held 9 MiB more than they now do. They are copied when three quarters empty. |
| A feed's lists of watches to add and remove | They grew if watches came and went faster than the leader was told. Dead ones are dropped, and only those that were sent are removed. |
| A store's cache of objects | Emptied only at a checkpoint, which fetching keys never causes. Reads now stop adding to it at twice its size. |
| Recent heads, old keys, good signatures | Bounded already |
| An anchor's records | Only nodes can add one |

## Loops

Refusing that watch ends this spin, but a replica that is behind causes the same disagreement. So a feed now waits 50 ms before it follows anything again.
The wait belongs to the watch. We first thought of pausing the whole feed, but then one such watch would delay all others.

Reading the other loops found one more. During a split, a shard can't finish a change of the root key. It answered "OK, not yet", which woke the scheduler,
which asked again: 1,001 entries in a second, with a reply time of 1 ms. An answer like the last now waits for the next recheck.

We also added pauses where the library asks again after an answer from a lost epoch, and took them out when no test could make that loop.
An answer is late only if the epoch rose while it was on its way.

## Limits by name

| Question | Choice |
|---|---|
| A fixed number of connections, or a share? | A share: an eighth of the slots, and at most 4,096. With 2,048 open files a node has 896 slots, so any number that suits a large node would be all of a small one. An admin has half, since `bench` makes all its connections as one. |
| Refuse the new connection, or close an old one? | Close the quietest. A node finds a dead connection only after 7 minutes of keep-alives, so refusing would lock out an appliance on a bad link. A stolen key can close only its own name's. |
| The same for watches? | A name has an eighth, which is two full connections. A watch that finds no room closes another connection of its name only if that has been quiet for 3 s. Otherwise two live gateways would close each other without end. |

## Closing a revoked client

A refusal in the Hello would be the plain way. But the first release reports that as another error than `ErrDenied`, and its agent takes up a new profile only on `ErrDenied`.
So the node greets it, denies whatever it asks, and closes after 1.5 s, which leaves a satellite link time for one question.
A revoked certificate may have 8 such connections. They are counted apart from its name's, or it could close those of its successor.
