# A rollout that an earlier release began with an ID from a fast clock could overwrite a hotfix

Status: open

**Found by:** independent testing of the clients.

**How it showed.** An earlier release ran an ID that was dated 8 s ahead under `site/us/`. A hotfix went to `site/eu/1` within those 8 s. This release then ran the ID under `site/eu/`, replaced the hotfix, and exited 0.

**Cause.** A later run took no run to be older than its ID. Only this release waits for an ID's date.

**Fix.** If a head that the run would replace is from the twelve minutes before the ID, the shards search for a record or a commit of the ID that is older than that head. If they find one, the run refuses.

**What remains.** A shard that can't search gives no answer. To refuse then would stop each regional rollout that follows another within twelve minutes, for as long as a node has an earlier release or a shard is large, though the ID came from a right clock.

**Test.** `scenario.TestAnEarlierReleasesRunOfAnIDFromAFastClockKeepsAHotfix`. `fleet.TestARunKeepsAHotfixFromBeforeTheIDsDateIfTheShardsCannotSearch` is expected to fail.

**Cost.** A later run with such heads has each shard read its names once more.

Known issue: If an earlier release began a rollout with an ID from a fast clock, a run under another prefix can replace a change that was made between that start and the ID's date. That also takes a node of an earlier release, or a regional profile and a shard whose search takes over 2 s. Mint IDs with `ledgerlock id` and a profile.
