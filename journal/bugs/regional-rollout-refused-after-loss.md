# After a restore, a regional profile could not roll out twice

Status: fixed

## Who found it

Independent testing of the operator's tools. No release had it.

## How it showed

After a restore or an accepted loss, a profile for `site/eu/` was refused every rollout over a version written since: "may have changed after the ID was minted". A new ID did not help.

## Cause

[An earlier fix](regional-wave-overwrites-hotfix.md) has such a profile replace only versions whose IDs are older than its own. For about eleven minutes after a loss, all new IDs have one date.

## Fix

While its ID is dated ahead of the clock, a narrow profile takes a missing mark for proof that its run is the first, as a profile for a whole top directory always does.

Dropping the comparison of the IDs was rejected, since it would have widened [the overwrite after a loss](regional-run-overwrites-hotfix-after-loss.md).

## Test

`scenario.TestARegionRollsOutStraightAfterARestore`

## Cost

In those minutes a narrow profile [does not see a run of the second release](released-rollout-hotfix-overwritten.md) whose record it can't read. One more look-up, whose time was not measured.
