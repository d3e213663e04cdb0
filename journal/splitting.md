# Splitting a shard

**A child copies its range from its parent's stores, as a stale replica copies a peer, before the parent's log gives the range up.**

## The problem

The child needs every record of half the objects. A store finds records by their position in the log, and its contents lie in log segments that only that node has.
Any replica may crash, or be restored, between any two steps, and receipts must not change.

## Options

Only the second was built.

| Option | For | Against |
|---|---|---|
| Each replica clones its store as it applies the split, with hard links | Copies nothing | The clone and its anchored creation happen inside applying one entry, and a replay must not repeat them. A replica that skips the entry by a transfer never makes the child. Both halves carry all the history into every later move. |
| The child is made by the map like any replica, and gets its rows by a filtered transfer | Uses the repair that exists, with its rule for what may be adopted. It can be repeated at any time, from any of the parent's replicas. | Copies half a shard on each node |

The second rests on one fact: the rows of the range don't change after the split's entry, so any later state of the parent gives the same child.
That needs the parent to hold still elsewhere too. Until the child serves, the parent raises no floor and rewraps no key.

The child starts on its parent's nodes, and moves later if it should. Made on other nodes it would save a copy,
but it could then lack a majority while its parent has one, and a split would need a way to be called off.

## When to split

By range, not by load: objects are hashed, so equal ranges get about equal work, and nothing has to be measured or reported.
Halving means that ranges come in powers of two. Splitting at 1.5 times a node's share leaves no leader with more than that,
and doesn't split when one of three nodes is replaced by adding a fourth.

In the planner's test, three nodes grow to 102 in three zones. Added one at a time, they take 244 copies, and added at once, 141.
Both end with 96 shards, and with no node holding or leading more than 1.06 of its share.

## What failed

- **Any "not leader" that names the child means that it is born.** The keys are sent to a child by its ID before that. Its range's calls then waited
  through the whole copy. The simulator checks no latency, and missed it. A test with real processes saw requests closed, because they had waited through two rotations.
- **A child can take its parent's values, less those about later key generations.** The records of rotations are named otherwise, so replicas differed by when
  they had copied. The simulator's comparison of stores found it. Now a child takes no value that was written after the split.
