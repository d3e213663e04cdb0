# Rotation: seal for two generations, keep one

## The problem

Keys rotate every ten minutes, and 20,000 commits a second may be in flight. A request sealed under one
generation reaches the log under the next. At 5 ms a commit, about 100 requests straddle each rotation on a
LAN; on a 600 ms link it is 12,000. (Arithmetic, not measurements.) They must neither commit under a retired key
nor all abort at once.

## Options

| Option | Outcome |
|---|---|
| Accept the old key for a grace period | Two generations are active at once, so a receipt can name a retired one. Breaks the promise. |
| Close the request, and let the client reseal | Safe, but it is the abort storm. A plain `Commit` has one attempt, so its caller sees a failure that nothing caused. |
| The server reseals | The stored bytes are no longer what the binding covers. |
| Drain the shard before switching | A slow client holds up a rotation, or is aborted after all. |
| **Wrap the data key for the active and the announced generation** | Chosen. It costs 60 bytes and one more encryption. The shard keeps the wrap that is active at the commit's position. |

## Where the wrap is checked

The rule is that the wrap for the generation active *at the position* opens the contents. Opening them at that
position would do the cryptography on every replica, in the one task that applies a shard's log. Instead the leader
opens them when the request arrives, in its connection's task, and logs only the wrap that it checked. The
other wrap is replaced by its hash, so the binding still follows from what is stored. A generation's key never changes, so
at the position it is enough to compare numbers. If a rotation got between, nothing is decided, and the
leader admits the request again from the original.

The price: the few requests that straddle a rotation are in the log twice, and the first copy has the old wrap.
It is never served, and goes with its segment, which under load can stay as long as the contents around it. Someone with
the retired key and a node's disk could open it, as they could all that was committed a millisecond earlier.

## When a client's keys are too old

Our first plan was to use keys as long as either generation could be active. That fails at the edge: a request sealed
when only its second generation is left is closed by one rotation in flight, and an admin's `keys rotate`
isn't on any schedule. So a client seals only with the newest generation that it has heard of, from any reply. A node also
sends one notice to a connection whose keys it has just outdated, and no more until the client is active again.
That cost each object one extra round trip for its first commit after a rotation, which [provisional wraps](provisional-wraps.md) now save.

## After an outage

A test that splits shards and kills nodes, with keys that last a second, had a commit closed in 2 of 20 runs under the race detector on a crowded machine.
There a failover took up to 1 s, and the last step of a split up to 1.9 s. The control group rotates on meanwhile, and its keys reach the new leader as soon as the waiting requests do.
At ten minutes a key, that is the abort storm after any outage of twenty.

| Option | Outcome |
|---|---|
| The control group waits for the shard | A dead shard would keep every other on an old key |
| The library seals a plain `Commit` again | It has one attempt, so that its closure is final |
| **A new leader takes no new generation for two election time-outs** | Chosen. Nothing is reported retired until it has, so no promise changes. A shard that is overdue takes them at once, since it refuses commits. |

That test then failed again, and the pause had made it likelier. While a shard holds back, it gives out its old keys. Then it jumped two generations in one entry,
and closed requests that were a millisecond old. So a shard that is behind now goes first to the generation that it has announced, with the control group's as its next,
and a moment later on to that. An emergency must still skip the announced key, so a keyring says since when all rotations have been in turn.
That took the failures from 5 in 21 runs to 1. The pause followed only such a step, and a late plain rotation could still come just before the next. Now it follows every one.

A black-box check then found that a new leader waited even after an emergency, and took some 200 new commits under the key that may have leaked. No promise broke, since the rotation had not been reported done.
But an emergency is meant to close requests, so it no longer waits.

Two election time-outs were too little for a request on a satellite link, or in a client's back-off. A shard that had been cut off from the control group took two rotations 600 ms apart,
and closed a request that was 5 s old. So did one that got a single rotation late. A longer pause in the shard would also hold up `keys rotate` and `revoke`, since it can't tell why its keys have come.
The scheduler can: it knows which generation it has asked for itself. So it marks that one, and a shard takes it only once it has had its last for 30 s, or half a period.
Taking every generation that did not come early for a scheduled one was wrong: a new leader of the control group can't tell, and kept an admin waiting for 30 s.
We first had the scheduler hold them back itself. It knows of a shard's rotation only from the reply, and the test showed that this can be lost as a partition heals.
Half a period lets a shard that is behind catch up, and 30 s stays within the minute of the alert for a late rotation. The cost is that a key is retired that much later after an outage.

A request that is held up on its own way, or behind a leader that is merely slow, is still closed after two rotations.
