# An abort said that it was final, though a loss had taken the plan

Status: fixed

**Found by:** Independent testing of [rollout plans](../rollout-plan.md), before their release.

**How it showed.** A rollout with `--create` was under way when a loss took its root or a page. `rollouts abort` exited 0, and the run then created 13 to 18 more objects on the other shards, in 8 tries of 8.

**Cause.** Without the plan, an abort closes the ID on the objects that a listing finds. The names still to be created were only in the lost page, and in the run's memory.

**Fix.** Such an abort, or a revert, does its work and exits 3, with `aborted` false and the advice to repeat it. `show` says that the plan is gone.
A run now also [keeps looking](abort-trails-a-running-rollout.md) for the abort's mark and for its plan's root, and stops. Only the commits that it has begun by then can still create objects.

**Attempts.** None can make it final from a client. A notice beside each new object lies on another shard, which may be the lost one. A run that polls its plan still has commits under way. Only an entry that closes an ID on a whole shard would do.

**Test.** `scenario.TestARepeatNeverPlansAgainAfterALoss`, `fleet.TestARunStopsSoonAfterAnAbortThatHasClosedNothingYet`.
