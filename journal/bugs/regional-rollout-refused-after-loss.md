# After a restore, a regional profile could not roll out twice

Status: fixed

## Who found it

Independent testing of the operator's tools. No release had it. It was fixed, and came back as the cost of a later fix, where testing found it again with a profile for all of `site/`.

## How it showed

After a restore or an accepted loss, a profile for `site/eu/` was refused every rollout over a version written since: "may have changed after the ID was minted". A new ID did not help for eleven minutes.
With no loss, the same profile was refused a first run if a target had changed since the ID was minted. The second release allowed both.

## Cause

A profile that may not read every object could not tell that no run had begun. So it [replaced only versions that are older than its ID](regional-wave-overwrites-hotfix.md), and after a loss all new IDs have one date.

## Fix

Such a run asks every shard whether any object holds a record of the ID (`SearchRollout` in `internal/server/ledger/list.go`). The answer is one bit, and has no names. If none does, the run is the first.
The search goes by the records themselves, so it finds those of the second release too. It changes nothing that is stored or applied.

It is a listing with a prefix that no name has. A leader of an earlier release thus answers with an empty page, which counts as "can't tell".

| Idea | Why not |
|---|---|
| Take a missing mark for proof | It [overwrote a hotfix](released-rollout-hotfix-overwritten.md) after a run of the second release, which sets no mark. |
| Drop the comparison of the IDs | It would have widened [the overwrite after a loss](regional-run-overwrites-hotfix-after-loss.md). |
| Index the records by ID | That is a new disk format. |
| Search in pages, for every caller | A page's end would tell the caller a name that it may not read. Only one that may read every object gets pages. |

## Test

`scenario.TestARegionRollsOutStraightAfterARestore`, `TestAnyProfileKnowsWhetherItsRunIsTheFirst`, `TestARegionFindsARecordOnAnyShard` and `ledger.TestASearchForARolloutReadsEveryPage`

## Cost

A run that sees no record of its ID makes each shard read all its names, as an admin's run does. With 600,000 names in one shard, and the whole cluster on three cores, a rollout to one object took 0.6 to 0.8 s instead of about 0.1 s.
A search counts as one of the four listings that a name may have under way.
A shard gives up after 2 s. The run is then refused over a version that is not older than its ID, as it is while any node that it meets has an earlier release.
