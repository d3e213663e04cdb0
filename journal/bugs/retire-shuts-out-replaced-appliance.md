# `keys ca retire` shut out each replaced appliance that was off

Status: fixed

## Who found it

Independent testing, on real processes.

## How it showed

`keys ca status` listed nobody, and `keys ca retire` exited 0, though an appliance that had once been replaced lacked the new CA.

## Cause

The survey dropped each joined name that had a revocation's number, and a replacement gives it one. About 20 places worked a name's state out from two numbers.

## Fix

`register.Entry.State` names the state, and `Entry.Revokes` says whether a certificate has ended. The survey and the other places use those.

## Test

`e2e.TestANewCAWaitsForAReplacedApplianceAndListsItsRights`, and the random acts in `e2e/access_random_test.go`
