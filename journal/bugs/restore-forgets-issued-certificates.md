# After a restore, `keys ca rotate` refused over clients that the same admin had enrolled

Status: fixed

## Who found it

Independent testing of restored clusters.

## How it showed

The rotation asked for every client's profile.

## Cause

A restore handed on the admin's register, but not its notes of the certificates and tokens that it had issued.

## Fix

It hands those on too.

## Test

`e2e.TestARestoredClusterKnowsWhichCertificatesItsAdminHasIssued`.

## Cost

None.
