# A rollout that an earlier release began with an ID from a fast clock could overwrite a hotfix

Status: fixed

**Found by:** independent testing of the clients.

**How it showed.** An earlier release ran an ID that was dated 8 s ahead under `site/us/`. A hotfix went to `site/eu/1` within those 8 s. This release then ran the ID under `site/eu/`, replaced the hotfix, and exited 0.

**Cause.** A later run took no run to be older than its ID. Only this release waits for an ID's date.

**First fix.** If a head that the run would replace is from the twelve minutes before the ID, the shards search for a record or a commit of the ID that is older than that head. If they find one, the run refuses.

**What remained.** A shard that can't search gives no answer. To refuse then would stop each regional rollout that follows another within twelve minutes, for as long as a node has an earlier release or a shard is large, though the ID came from a right clock.

**Fix.** A run needs [a plan](../rollout-plan.md), and no ID from before feature level 2 gets one. The change that starts that level records a date above every ID that a shard can have taken, a fast clock's too. The search is gone.

**Test.** `scenario.TestAnIDFromBeforeTheUpgradeGetsNoPlan`.
