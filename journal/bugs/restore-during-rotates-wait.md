# A restore shut out every joined appliance if keys ca rotate had still been waiting

Status: fixed

## Who found it

Independent testing of the operator's tools.

## How it showed

An anchor was down, so the command timed out. A restore from an earlier backup, with the new profile, then refused all who had joined.

## Cause

The new CA's list reached `ca.register/` only after the wait.

## Fix

It gets there before the profile is replaced. In the restored cluster, a repeat of the command finishes that replacement, where it tried to make a third CA.

## Test

`e2e.TestARestoreKeepsTheJoinedAppliancesThoughTheRotationStillWaited`.

## Cost

None.
