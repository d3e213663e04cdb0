# Making a token let every enrolled client renew for ever

Status: fixed

## Who found it

A review of the upgrade steps. No release had it.

## How it showed

A client that was enrolled for a week, even by an earlier release, renewed by itself as soon as any admin had made a token or set a grace.

## Cause

That an issuer exists was taken for the admin's wish that everyone should renew.

## Fix

`issuer allow` records which enrolled names may renew. At first none may.

## Test

`e2e.TestAnEnrolledClientRenewsOnlyWhileAnAdminAllowsIt`

## Cost

One more command for a fleet that was enrolled.
