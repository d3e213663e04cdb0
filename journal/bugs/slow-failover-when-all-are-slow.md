# When all disks or links are slow, a failover takes tens of seconds

Status: limit

## Who found it

The project's own [simulations](../when-all-are-slow.md).

## How it showed

With round trips of 2 s, three commits after a node's kill took 33 to 80 s, in 8 runs.

## Cause

The time-outs stretch with the round trip, to at most 4.8 s. An election, its anchored writes and each new connection then take several round trips each, and a split vote repeats them.

## Fix

Split votes are fixed. A member that grants a rival's pre-vote puts off its own campaign, once in a term (`replica/election_rivals.go`).
With round trips of 2 s, the first commit after a kill came after 23 to 49 s before, and after more than 34 s in 12 of 24 runs. It now comes after 22 to 29 s, in 60 runs.
The rule holds on quick links too, where `TestALargeCallLeavesASilentLeaderOnceThereIsAnother` had met a split vote with seed 96. At first a follower also gave up a leader whose link was only backlogged, which added elections where all links are thin.

The rest is [a limit](../../docs/guarantees.md#limits-within-it). A test that was expected to fail allowed 10 s for three commits, which nothing can meet. With round trips of 2 s, a commit takes at least 5 s: a round trip to a follower, one from there to its anchors, and the leader's answer to the client.
Without any fault, three took 15 to 21 s in 4 runs. Each vote must be anchored before it is sent, so a time-out, a pre-vote, an election and a first entry alone take over 15 s.

That [a large entry on a thin link](large-commit-stops-shard-on-slow-links.md) caused elections without end is fixed.

## Test

`scenario.TestRivalsOnSlowLinksDoNotSplitTheVote`, `TestRivalsWhoseRequestsCrossElectOneOfThemAtOnce` and `TestARivalThatCannotWinDelaysAnElectionOnlyOnce` show the fix.
`TestAFailoverOnSlowLinksTakesLittleMoreThanItsRoundTrips` has the old test's scene. The time-out and the round trips need 32 s there, and it allows half as long again. Sixteen seeds took 33 to 46 s.
It also holds the first commit to the manual's 35 s, and that took 23 to 32 s. The stretched time-out and the pre-vote are this design's, so only the other round trips bind every design.

## Cost

A candidate that can't win may put off an election once, by a tick on quick links and by up to two time-outs on slow ones. If its request crosses a rival's, that must wait for its next time-out.
