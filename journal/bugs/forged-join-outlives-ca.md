# A thief's client could outlive the replacement of a stolen CA

Status: fixed

## Who found it

The author of joining, by reasoning. No release had it.

## How it showed

With `ca.key`, a thief can pose as a node, and record a key of its own, with any rights, as having joined with the owner's token. `keys ca rotate` would list it, and it would renew under the new CA.

## Cause

The rotation took the log's word for which token a key had joined with.

## Fix

The log keeps the token's signature for each join, and the rotation lists only the keys for which it holds.

## Test

`deploy.TestANewCAListsOnlyTheKeysThatATokenHasSignedFor`

## Cost

A join adds about 150 bytes to the log, in place of 40. The thief could still widen the rights of a genuine appliance, until the rotation [checked rights too](new-ca-misses-clients.md).
