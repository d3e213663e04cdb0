# After an accepted loss, a regional run overwrote a hotfix

Status: fixed

## Who found it

Independent testing of the operator's tools.

## How it showed

Just after one shard's loss was accepted, an admin began a rollout under `site/`. A hotfix committed on a sound shard, with an ID from a right clock. A profile for `site/eu/` carried the rollout on, replaced the hotfix, and exited 0.

## Cause

[The earlier fix](regional-wave-overwrites-hotfix.md) relies on no run being older than its ID. After a loss, new IDs are dated eleven minutes ahead, and a run does not wait for that. So the hotfix seemed older than the rollout.

## Fix

A version must now be twelve minutes older than such an ID (`earliestStart` in `internal/client/fleet/presumed.go`). At first a mark gave the time of the first run, but [that could be lost](two-losses-overwrite-hotfix.md).

Waiting for the ID's date was rejected: changes must be repeated straight after a loss.

## Test

`scenario.TestAnIDThatIsDatedAheadAfterALossKeepsAHotfix`

## Cost

Such a run also refuses to replace a version from the last minute before the loss.
