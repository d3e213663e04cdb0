# Two admins' restores both made a cluster, though the old anchors told the second of the first

Status: fixed

## Who found it

Independent testing of the admin's commands.

## How it showed

After a power cut the anchors were cold, so the plan asked for `--old-cluster-is-off`. Two admins read it, and confirmed in turn. Both clusters served, and each confirmed another version 2.

## Cause

The flag also excused a cluster that had been made since the plan was shown. The token did not depend on that.

## Fix

The plan names every earlier restore that has not been ended, and its token has a digest of those and of any unknown machines. With the flag, the whole token has to match.

## Test

`e2e.TestTheWordThatTheOldClusterIsOffCoversNoRestoreThatThePlanDidNotShow`.

## Cost

A second restore with that flag needs a new token.
