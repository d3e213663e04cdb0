# After a restore, a regional profile could not roll out twice

Status: open

## Who found it

Independent testing of the operator's tools. No release had it. It was fixed, and came back as the cost of a later fix, where testing found it again with a profile for all of `site/`.

## How it showed

After a restore or an accepted loss, a profile for `site/eu/` was refused every rollout over a version written since: "may have changed after the ID was minted". A new ID did not help.

## Cause

[An earlier fix](regional-wave-overwrites-hotfix.md) has such a profile replace only versions whose IDs are older than its own. For about eleven minutes after a loss, all new IDs have one date.

## Why it is open

The refusal is safe. It says when a new ID will help, and that an admin's profile can go on at once. It lasts until the clock has reached that date.

At first a narrow profile took a missing mark for proof that its run was the first. That was undone, since it [overwrote a hotfix](released-rollout-hotfix-overwritten.md) after a run of the second release, which sets no mark.
Dropping the comparison of the IDs was rejected, since it would have widened [the overwrite after a loss](regional-run-overwrites-hotfix-after-loss.md).

An ID could carry the time at which it was minted, in the second above the floor that it may use. A run would then know when it can have begun. That was not built: it changes how IDs are minted after a loss, and a busy client's counter could push a date past the truth.

## Test

`scenario.TestARegionRollsOutStraightAfterARestore` is expected to fail. `TestRolloutsAfterARestore` shows the refusal, and both ways round it.

## Cost

A profile that can't read everything still waits for up to eleven minutes before it can roll out over a version that was made since the loss.

Known issue: For about eleven minutes after an accepted loss or a restore, a profile that may not read every object is refused a rollout over a version that was made since, or in the minute before. Nothing is closed. Use an admin's profile, or mint a new ID after the time that the refusal names.
