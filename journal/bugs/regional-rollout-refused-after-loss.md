# After a restore, a regional profile could not roll out twice

Status: fixed

## Who found it

Independent testing of the operator's tools. No release had it.

## How it showed

After a restore or an accepted loss, a profile for `site/eu/` was refused every rollout over a version written since: "may have changed after the ID was minted". A new ID did not help.

## Cause

[An earlier fix](regional-wave-overwrites-hotfix.md) has such a profile replace only versions whose IDs are older than its own. For about eleven minutes after a loss, all new IDs have one date.

## Fix

The refusal now says when a new ID will help, and that an admin's profile can go on at once. It lasts until the clock has reached that date.

At first a narrow profile took a missing mark for proof that its run was the first. That was undone, since it [overwrote a hotfix](released-rollout-hotfix-overwritten.md) after a run of the second release, which sets no mark.
Dropping the comparison of the IDs was rejected, since it would have widened [the overwrite after a loss](regional-run-overwrites-hotfix-after-loss.md).

## Test

`scenario.TestRolloutsAfterARestore`

## Cost

A profile that can't read everything still waits for up to eleven minutes before it can roll out over a version that was made since the loss.
