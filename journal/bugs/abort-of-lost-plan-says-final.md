# An abort said that it was final, though a loss had taken the plan

Status: fixed

**Found by:** Independent testing of [rollout plans](../rollout-plan.md), before their release.

**How it showed.** A rollout with `--create` was under way when a loss took its root or a page. `rollouts abort` exited 0, and the run then created 13 to 18 more objects on the other shards, in 8 tries of 8.

**Cause.** Without the plan, an abort closes the ID on the objects that a listing finds. The names still to be created were only in the lost page, and in the run's memory.

**Fix.** From feature level 3 on, the abort first has every shard log a ban, which closes the ID on every name under the prefix. It lists the objects only then, and exits 0. That stops the runs of every release.
Where there can be no ban, the abort does its work and exits 3, with `aborted` false and the advice to repeat it. `show` says that the plan is gone. A revert exits 3 either way, since nothing names the objects that the rollout created and the loss took.

**Where exit 3 is right.** A halted shard refuses service, so it can neither log a ban nor say what the ID has created there. A full table is a limit that keeps a shard's state bounded, and an admin has room for 192 more bans than any writer.
In both cases the abort can't prove that it is final, and does not say so. No new run can begin, and one that is under way stops at its next look at the plan.

**Attempts.** None could make it final from a client, so at first every such abort exited 3. A notice beside each new object lies on another shard, which may be the lost one. A run that [polls its plan](abort-trails-a-running-rollout.md) still has commits under way.

**Cost.** One log entry in each shard for such an abort, and up to 256 bans in a shard's state, with which each commit's ID is compared.

**Test.** `scenario.TestARepeatNeverPlansAgainAfterALoss`, `scenario.TestAnAbortThatFindsNoRoomForItsBanDoesNotClaimToBeFinal`, `ledger.TestABanClosesItsIDOnlyUnderItsPrefixAndKeepsVerdicts`, `fleet.TestARunStopsSoonAfterAnAbortThatHasClosedNothingYet`.
