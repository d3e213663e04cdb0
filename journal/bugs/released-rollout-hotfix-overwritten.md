# A rollout that the second release began elsewhere can overwrite a hotfix

Status: fixed

## Who found it

Independent testing of the fixes to rollouts. The second release has it too.

## How it showed

The released command ran an ID under `lab/`. A hotfix went to `site/2/config`. The new command, with a profile for `site/`, ran the ID there, replaced the hotfix, and exited 0.

## Cause

A profile that may read its whole top directory took a missing mark for proof that no run had begun. The second release sets none.

## Fix

A run now takes itself for the first only if the ID has no record anywhere (`internal/client/fleet/presumed.go`). Any other replaces only versions that are older than the ID, and refuses otherwise. The mark is gone.

The old run writes only under `lab/`, which the profile may not read, so no rule in the client alone can see it. At first every such profile was therefore refused, which [stopped ordinary first runs too](regional-rollout-refused-after-loss.md). Now the shards search for the record.

Distrusting only the IDs from before the upgrade was rejected: the released command also runs on upgraded nodes, as it did here.

## Test

`scenario.TestARunOfTheSecondReleaseKeepsAHotfixInAnotherTopDirectory` and `TestAnIDThatIsDatedAheadAfterALossKeepsAHotfix`

## Cost

That of [the search](regional-rollout-refused-after-loss.md).
