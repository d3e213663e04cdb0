# `commits_total` misses the commits of a leader that restarts before it applies them

Status: open

## Who found it

A review of the journal. It is what remains of [commits that a failover lost](commits-total-misses-failover.md).

## How it showed

In the simulator, the next leader finishes a commit while the first restarts, and no node counts it.

## Cause

A commit counts in the process that proposed it, when that applies it. One that restarts, or is given a copy of the store, never does.

## Fix

None is possible for a counter in each process. The next leader can't know whether its predecessor had applied and counted an entry, so it would either miss commits or count them twice. A process that is killed also loses all that it has counted since the last scrape.
An exact figure needs a count in the shard's replicated state. That changes the store's format, and the queries that sum this metric over nodes.

## Test

`TestCommitOfALeaderThatRestartsIsCountedOnce` in `internal/testing/scenario` is expected to fail.

## Cost

None.

Known issue: `commits_total` misses the commits that were under way when their leader restarted or was given a copy of the store. Count versions by following a prefix.
