# A restore let a retired CA's joined profiles back in

Status: fixed

## Who found it

Independent testing of the operator's tools. No release had it.

## How it showed

`keys ca retire --force` reached every node, and timed out on a dead anchor. After a restore, an old profile got a certificate of the new CA. A source from before the retirement did the same, and needed no confirmation.

## Cause

The retirement was recorded after it took effect, and as an act, which the anchors don't count.

## Fix

The command first ends the CA's list, with a change that is anchored. The anchored records also name the CA that is left, so a restore that lacks the change repeats it from them.
If [the anchors are lost too](confirmed-restore-lacks-a-change.md), the restore waits for `clients --confirm`, as for a missing revocation, and `keys ca status` says that the old CA still counts.
We weighed refusing old profiles after every restore that lacks a change. That would strand the appliances that were off during any real disaster.

## Test

`e2e.TestARestoreRefusesARetiredCAThoughTheRetirementStillWaited`, `TestARestoreTakesARetirementOfTheCAFromTheOldAnchors` and `TestARestoreThatLacksARetirementOfTheCASaysSo`.

## Cost

`keys ca retire` needs the control group, even with `--force`. Afterwards each anchored record has the CA's ID.
