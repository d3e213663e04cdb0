# `commits_total` missed the commits of a leader that restarts before it applies them

Status: fixed

## Who found it

A review of the journal. It is what remains of [commits that a failover lost](commits-total-misses-failover.md).

## How it showed

In the simulator, the next leader finishes a commit while the first restarts, and no node counts it.

## Cause

A commit counts in the process that proposed it, when that applies it. One that restarts, or is given a copy of the store, never does.

## Fix

The counter is deleted, since no fix is possible for a counter in each process. The next leader can't know whether its predecessor had applied and counted an entry, so it would either miss commits or count them twice. A process that is killed also loses all that it has counted since the last scrape.

`shard_commits_total` takes its place. From feature level 4, each entry that commits raises a value in the store, which goes with every copy. A replica gives no count until it has replayed its log, so its own series never falls.
No split child or archive gets that value, as none gets the clients' growth, so a new shard counts from 0.

An earlier attempt had built this under the old name, and was dropped because the documented `sum(rate(...))` then tripled. Only that query stood in its way.
`alerts.yml` now has the rules that take the maximum of a shard's replicas. A plain `rate` of that maximum was not enough: it falls when the furthest replica goes away, and `rate` then takes the shard's whole history for new commits.

These ways round that were rejected by reasoning, and not built:

- If only the leader reports the count and the others 0, the sum is right, but `rate` takes the shard's whole history for new commits at each election. If the others report nothing, `rate` misses the commits around the election.
- A count for each proposer leaves the sum when its replica moves away. It also falls back to the last checkpoint at a restart, which `rate` takes for a reset.

## Test

`scenario.TestCommitOfALeaderThatRestartsIsCountedOnce`, the others in its file, and `packaging/alerts_test.yml`.

## Cost

Each checkpoint of a shard that has committed writes two more small rows. Dashboards must change their query.
