# A rollout that the second release began elsewhere can overwrite a hotfix

Status: fixed

## Who found it

Independent testing of the fixes to rollouts. The second release has it too.

## How it showed

The released command ran an ID under `lab/`. A hotfix went to `site/2/config`. The new command, with a profile for `site/`, ran the ID there, replaced the hotfix, and exited 0.

## Cause

A profile that may read its whole top directory took a missing mark for proof that no run had begun. The second release sets none.

## Fix

Only a profile that may read every record now takes its run for the first (`internal/client/fleet/presumed.go`). Any other replaces only versions that are older than the ID, and refuses otherwise. The mark is gone.

The old run writes only under `lab/`, which the profile may not read. So all that the profile can see is the same as when an ID is minted, an object changes, and then the first run begins. No rule in the client can tell the two apart, so both are refused. These would have kept the second case:

| Idea | Why not |
|---|---|
| Distrust only IDs from before the upgrade | The released command also runs on upgraded nodes, as it did here. |
| Have nodes look for the ID's records | A record's name starts with its prefix, so any writer could make every shard scan all its objects. It needs an index by ID, which is a new disk format. |

## Test

`scenario.TestARunOfTheSecondReleaseKeepsAHotfixInAnotherTopDirectory` and `TestAnIDThatIsDatedAheadAfterALossKeepsAHotfix`

## Cost

A first run by a profile that can't read everything is refused if a target has changed since the ID was minted. It closes nothing, and a new ID goes through. The second release allowed that.
For about eleven minutes after a loss, such a profile [can't replace a version that was made since](regional-rollout-refused-after-loss.md).
