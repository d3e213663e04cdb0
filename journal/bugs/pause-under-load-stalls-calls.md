# A node's fault under heavy load stalls calls for many seconds

Status: limit

## Who found it

The project's own runs on [separate machines](../separate-machines.md).

## How it showed

At 60,000 commits a second, faults of 3 s in a row made calls wait up to 14.6 s. At 20,000 they waited under a second.

## Cause

We traced it on real processes that shared four busy cores with their load, at 35,000 commits of 1 KiB a second.

1. A node that was paused for 3 s missed about 45 MB of each of three shards. Their leaders kept 32 MiB each, so it left all three groups to copy.
2. A copy goes in rounds, each of which brings what came during the last. The less time the machines have to spare, the more rounds it takes: four to eight here.
3. A second node was paused meanwhile. Two shards then had no leader until it woke, since the only other replica was out of its group, and was copying from the paused node.

## Fix

A single fault [no longer stalls calls for seconds](../failover-under-load.md). A leader keeps the segments that a silent follower lacks for 200 time-outs, and the follower catches up from those, within its group.
An earlier fix kept up to four times the usual log in memory instead. With two pauses 1 s apart, that took the slowest call from 5.3 s to 2.5 s, in one run each.

A planned stop now [waits for the peers](../placing-leaders.md#a-planned-stop). What remains is a second crash before the first node has caught up, which [the manual](../../docs/guarantees.md#limits-within-it) has as a limit. In Raft, a follower can't count towards a quorum before it has the bytes that it missed, so only slowing the leader during every fault would bound the wait.

A follower that keeps stalling [no longer copies every time](../seeds-that-never-recovered.md).

## Test

`scenario.TestANodeThatIsPausedUnderLoadStaysInItsGroup` shows the fix. `TestAStoppingNodeWaitsUntilItsPeersHaveCaughtUp` shows the planned stop.

A test that was expected to fail gave the second crash 1 s, on links that need 6 s for what was missed. `TestASecondFaultSoonAfterAPauseStallsCallsOnlyForTheBytesMissed` has the same scene, and allows half as long again as those bytes take.
Four seeds took 6.6 to 8.2 s, where the bytes needed 6.1 to 6.6. A first bound, of one second more than the bytes, failed with one of them.

## Cost

While a follower is silent or behind, its leaders keep up to a minute of the log on disk.
