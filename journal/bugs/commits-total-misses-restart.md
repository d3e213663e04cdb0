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

A count in the shard's replicated state was tried: from feature level 3, each commit raised a value in the store, which a replica read when it opened. In the test below all three replicas then had the exact count of 2, the restarted one included. But their sum was 6, so the documented `sum(rate(ledgerlock_commits_total[1m]))` would triple. The attempt was dropped.

These ways round that were rejected by reasoning, and not built:

- If only the leader reports the count and the others 0, the sum is right, but `rate` takes the shard's whole history for new commits at each election. If the others report nothing, `rate` misses the commits around the election.
- A count for each proposer leaves the sum when its replica moves away. It also falls back to the last checkpoint at a restart, which `rate` takes for a reset.
- A new metric, read with `max by (shard)`, can be exact, but leaves this one as it is. Splits and archives would also have to handle a value that changes with every commit.

## Test

`TestCommitOfALeaderThatRestartsIsCountedOnce` in `internal/testing/scenario` is expected to fail.

## Cost

None.

Known issue: `commits_total` misses the commits that were under way when their leader restarted or was given a copy of the store. Count versions by following a prefix.
