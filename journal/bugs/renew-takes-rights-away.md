# An admin's renewal took away the rights that a client had got by renewing

Status: fixed

## Who found it

Independent testing of the access rules.

## How it showed

A client got another prefix by renewing. After `renew` of its profile, it could no longer write there.

## Cause

`renew` copied the rights of the certificate that the CA had signed, and its result then outlasted the wider one. The admin's own copy of the profile never had the wider one.

## Fix

`renew` signs the rights that the key is known to have got: from the admin's copy of the access log, or from the profile's second certificate if the register allows them.
Where neither knows, a node asks the client to renew as it connects.

Preferring the wider certificate in the client would have undone the renewal's dates, and would not have helped a copy.

## Test

`e2e.TestAnAdminsRenewalKeepsTheRightsThatAClientGotByRenewing`

## Cost

`renew` of a client's profile builds the whole register from `ca.register/`.
