# An expired renewal hides the profile's valid certificate

Status: fixed

## Who found it

Independent testing of [the fix that caused it](earlier-expiry-drops-gained-rights.md).

## How it showed

A renewal with more rights lay in the state directory, and expired before the profile's own certificate. The client could no longer renew, and was refused, though the same profile worked with an empty state directory.

## Cause

Such a renewal counts whatever its expiry, and nothing went back to the profile's certificate.

## Fix

Once a node has refused the renewal, and the issuer has denied another, the process shows the profile's certificate, if that is from the same CA and lasts longer. The appliance's own clock has no say.

## Test

`e2e.TestAnExpiredRenewalDoesNotHideTheProfilesValidCertificate`

## Cost

The file stays, so each new process makes two more connections, until the client may renew again.
