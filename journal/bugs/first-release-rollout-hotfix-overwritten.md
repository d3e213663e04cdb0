# A rollout that the first release began elsewhere could overwrite a hotfix

Status: fixed

## Who found it

Independent testing of the fixes to rollouts. The second release has it too. For a regional profile it had gone, and came back with [the search for a record](regional-rollout-refused-after-loss.md).

## How it showed

The first release's command ran an ID under `site/us/`. A hotfix went to `site/eu/1`. The new command ran the ID under `site/eu/`, replaced the hotfix, and exited 0. It did so with an admin's profile too.

## Cause

A run took itself for the first if the ID had no record anywhere. The first release makes no record, and commits of the ID were looked for only under the run's own prefix.

## Fix

The shards' search also looks for a commit of the ID (`showsRollout` in `internal/server/ledger/list.go`), and every profile asks for it. If there is one, the run replaces only versions that are older than the ID.
A shard looks the ID up only on objects that have seen an ID at least as high, so a fresh ID costs almost no look-ups. Nothing that is stored or applied changes.

A profile that may read every object searches in pages, so that a large shard doesn't make it refuse. If a leader has an earlier release, it looks the ID up on every object itself.
The first attempt passed over such a shard, and still replaced the hotfix there.

## Test

`scenario.TestARunOfTheFirstReleaseKeepsAHotfixUnderAnotherPrefix`, `fleet.TestARunAsksEachObjectIfTheShardsCannotSearch` and `ledger.TestASearchForARolloutReadsEveryPage`

## Cost

An admin's first run makes each shard read its names once more. Each object that has changed since the ID was minted costs a look-up, so a regional search for an old ID reaches its limit of 2 s sooner.
The run is then refused if one of its own objects has changed since, and a new ID goes through.

These are single dry runs on two objects, beside 100,000 others, with the whole cluster on three cores.

| | Admin | Region |
|---|---|---|
| The ID is fresh | 0.9 s | 0.4 s |
| All the others have changed since the ID was minted | 2.1 s | 1.6 s |
| The nodes have the second release | 2.5 to 3 s | No search |
