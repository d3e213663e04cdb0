# A regional profile's abort said "aborted" for the whole prefix

Status: fixed

## Who found it

Independent testing of the rollouts and the agent.

## How it showed

A profile that may write only `site/eu/` aborted a rollout with `--prefix site/`. The command exited 0 with `aborted` true, and the rollout went on under `site/us/`. Its revert exited 0 too.

## Cause

The command judged only by the objects that the profile could list.

## Fix

Unless the profile may write the whole prefix, an abort or a revert acts on its parts, names them, leaves `aborted` false and exits 3. The library returns `ErrPartial` with the report.
That also holds if the same profile began the rollout, since it can't see whether another has carried the ID further.

## Test

`scenario.TestARegionalAbortOrRevertSaysThatItIsPartial`. `e2e.TestRolloutByAProfileThatMayWriteOnlyPartsOfThePrefix` expected exit 0 from such a revert, and now expects 3.

## Cost

A script that aborts or reverts with a prefix wider than its rights now gets exit 3.
