# A regional abort does not stop a wider run that is creating objects there

Status: open

## Who found it

Independent testing of the rollouts suspected it from the code. The test below showed it.

## How it showed

An admin's run with `--create` is under way on `site/`. A profile with rights only to `site/eu/` aborts the rollout there, and exits 0. The run then creates the objects under `site/eu/` that it had yet to reach.

Known issue: If a profile that can't read a rollout's record aborts its own part, a wider run with `--create` that is already under way still creates its new objects there. Existing objects, and later runs, are stopped. Abort with a profile that may write the rollout's whole prefix, or end that run first.

## Cause

An abort stops a run that is under way by closing the ID on each object. The names of those that don't exist yet are only in the wider record, which the region may not read, and no listing shows them.

## Fix

None. These were weighed.

- The run could look for an abort before each creation. The abort can still end between that look and the commit, since they are on different shards, so the promise would stay broken at twice the calls.
- The abort could exit 3 whenever some wider run has set out to create objects. It can't see where, or whether that run has ended, so every regional abort and revert of such a rollout would fail for good.
- A shard could refuse an ID for a whole prefix. That is a new kind of entry in the ledger, which replicas of two releases would apply differently.

## Test

`scenario.TestARegionalAbortStopsAWiderRunThatCreatesObjects` is expected to fail.

## Cost

None.
