# A regional profile's run committed after the admin's abort

Status: fixed

## Who found it

Independent testing of the rollouts and the agent.

## How it showed

An admin aborted a rollout under `site/`. A new object was made under `site/eu/`. The region's job then ran the ID, and committed the aborted contents there.

## Cause

Only the abort's record protected objects that were made later, and the region's profile can't read that.

## Fix

Four things now stop such a run.

- The new object's head is later than the ID, so the run [refuses](regional-wave-overwrites-hotfix.md).
- With no record of its own, a run that can't read everything refuses if the ID is closed across its prefix, or on every object there. One appliance's closures don't stop the rest.
- An abort leaves a mark that every writer under its prefix can see (`internal/client/fleet/marks.go`). A run with no record that would create objects refuses once that is set, which covers a region with no older object.
- An abort is also written into each narrower record that exists, so a region that has begun reads it there.

## Test

`scenario.TestARegionalRunCommitsNothingAfterAWiderAbort` and `TestOneClosedIDDoesNotStopARegion`

## Cost

One more resolve in an abort, and one more commit for each narrower record. The time was not measured.
