# A restore during a replacement of the CA shuts out each enrolled appliance that has an old profile

Status: fixed

## Who found it

Independent testing, on real processes.

## How it showed

A cluster was restored between `keys ca rotate` and `keys ca retire`. An enrolled appliance that it had served until then was refused. It comes back by itself once an admin runs `renew` on a copy of its profile.

## Cause

The restored nodes have only certificates of the new CA, which an old profile can't verify. The online issuer gives an enrolled key the new CA only on the admin's word.

## Fix

The old CA's key is gone, so the nodes can't get certificates of it. Letting every listed key return would let a stolen profile outlast its CA.
So such a key gets an interim certificate from the online issuer, which the restore starts if need be. The register marks the key, and the change that ends the CA's list counts as a revocation. That ends the key on open connections and in tickets, and `keys ca retire` waits until every shard enforces it. A key that the admin has renewed returns for good.

## Test

`e2e.TestARestoreWhileTheCAIsReplacedKeepsEnrolledAppliancesUntilThatIsRetired` and `issuer.TestAnInterimKeyEndsWithTheFormerCAUnlessTheAdminHasRenewedIt`

## Cost

It needs feature level 5, and a client that can fetch a new CA, which the TypeScript client can't. The new CA must have the old one's endorsement. Each such key adds a record to the access log.
