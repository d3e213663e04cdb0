# A restore shut out appliances that had renewed since the backup

Status: fixed

## Who found it

Independent testing of the operator's tools found the first case, and a review the others.

## How it showed

After a change of the root key or an earlier restore, the issuer made itself a new key, and the fleet renewed under that. A restored cluster then called those certificates expired.
It also refused a joined appliance that had got more rights or a new CA, and an enrolled one whose first renewal it had lost, if the CA's certificate had expired.

## Cause

These changes of the access log have no admin, so `ca.register/` lacked them, and nobody could repeat them.

## Fix

Each certificate carries a MAC of its issuer's key under the root key. After a restore that may have lost changes, a node believes the dates of an unknown issuer with that mark, until the next `issuer retire`.
It also renews a key by any earlier record of the same public key, with the rights that the log has (`issuer/restored.go`).

Believing any unknown issuer for one term would have let every expired key back in. Deriving the issuer's key from the root key would not have covered `issuer replace`.

## Test

The tests of `internal/server/issuer/restored_test.go`.

## Cost

A certificate from the issuer grows by 33 bytes. One that release 0.4 made has no mark until it is renewed.
