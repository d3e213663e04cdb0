# Retiring the CA shut out enrolled appliances that were off

Status: fixed

## Who found it

A review of the manual's defaults.

## How it showed

`keys ca retire` exited 0 without `--force`, and an enrolled appliance that had been off was denied.

## Cause

The command looked only at the connected clients and the joined ones.

## Fix

It also counts each enrolled name from before the replacement that has not connected under the new CA, and is neither revoked nor expired. A renewed profile is not enough, since it may not have reached its appliance.

## Test

`e2e.TestTheOldCAIsNotRetiredWhileAnEnrolledApplianceThatIsOffNeedsIt`.

## Cost

A name that was enrolled and never used must be revoked, or needs `--force`.
