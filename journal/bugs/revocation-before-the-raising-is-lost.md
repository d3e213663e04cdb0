# A revocation succeeded, and was lost, while an old cluster raised itself

Status: fixed

## Who found it

The simulator, in one of 1,600 seeds, before any release had the bug.

## How it showed

A cluster started at feature level 1. An admin revoked a name in its first 200 ms, and was told that this had succeeded. The name was never revoked.

## Cause

The control group ignores changes of the access log below level 2. The check that refused them went with the other gates of old levels, and admins' calls are served before the raising.

## Fix

A node has the caller try again if the map in the control group's answer is below level 2.
A second reading found the same for `node remove --cancel` and the commands on zones, so an admin's changes of the map wait at level 1 too.

## Test

`scenario.TestARevocationWaitsUntilAnOldClusterHasRaisedItself` and `node.TestAMapOfLevel1IsReadButNotChanged`

## Cost

None.
