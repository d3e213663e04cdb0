# When all disks or links are slow, a failover takes tens of seconds

Status: open

Known issue: If every node's disk or link is very slow, commits go on only tens of seconds after a leader fails: up to 35 s with writes of 2 s, and over a minute with round trips of 2 s. No answer is wrong. Keep nodes and anchors on quick disks and links.

## Who found it

The project's own [simulations](../when-all-are-slow.md).

## How it showed

With round trips of 2 s, three commits after a node's kill took 33 to 80 s, in 8 runs.

## Cause

The time-outs stretch with the round trip, to at most 4.8 s. An election, its anchored writes and each new connection then take several round trips each, and a split vote repeats them.

## Fix

None can meet the test's limit of 10 s for three commits. With round trips of 2 s, a commit takes at least 5 s: a round trip to a follower, one from there to its anchors, and the leader's answer to the client.
Without any fault, three took 15 to 21 s in 4 runs. The first commit after a kill came after 25 to 38 s. Each vote must be anchored before it is sent, so a time-out, a pre-vote, an election and a first entry alone take over 15 s.

That [a large entry on a thin link](large-commit-stops-shard-on-slow-links.md) caused elections without end is fixed.

## Test

`scenario.TestFailoverIsQuickWhenAllLinksAreSlow` is expected to fail.

## Cost

None.
