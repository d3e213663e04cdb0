# A wiped node logged enrolled clients as unregistered

Status: fixed

## Who found it

Independent testing of the core.

## How it showed

After a node was wiped, the admin log said `saw_unregistered` of several clients that had been enrolled.

## Cause

The node waited until its access log was as long as its map said, but its map was old too.

## Fix

It fetches the map from the control group first.

## Test

`scenario.TestANodeWithAnOldMapCallsNoEnrolledNameUnregistered`.

## Cost

One more call to the control group for each batch of names.
