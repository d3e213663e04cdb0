# After an accepted loss, a regional run overwrote a hotfix

Status: fixed

## Who found it

Independent testing of the operator's tools.

## How it showed

Just after one shard's loss was accepted, an admin began a rollout under `site/`. A hotfix committed on a sound shard, with an ID from a right clock. A profile for `site/eu/` carried the rollout on, replaced the hotfix, and exited 0.

## Cause

[The earlier fix](regional-wave-overwrites-hotfix.md) relies on no run being older than its ID. After a loss, new IDs are dated eleven minutes ahead, and a run does not wait for that. So the hotfix seemed older than the rollout.

## Fix

A version must now also be older than the mark that the first run set, whose closure has the leader's time (`earliestStart` in `internal/client/fleet/presumed.go`). If there is no mark while the ID is dated ahead, it must be twelve minutes older than the ID.

Waiting for the ID's date was rejected: changes must be repeated straight after a loss.

## Test

`scenario.TestAnIDThatIsDatedAheadAfterALossKeepsAHotfix`

## Cost

One more look-up in a run that has no record to go by. Its time was not measured. A slow clock on the mark's leader makes such a run refuse more. [A run that left no mark](released-rollout-hotfix-overwritten.md) is not covered once the clock has passed its ID.
