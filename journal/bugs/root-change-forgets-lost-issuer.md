# After a restore, a change of the root key shuts out renewed appliances that are still off

Status: open

## Who found it

Independent testing of the operator's tools.

## How it showed

A restore had lost the issuer's key. The root key was then changed, and the old one deleted. An appliance that had renewed under the lost issuer was told that its certificate had expired.

## Cause

Only a mark by the old root key shows that the lost issuer was the cluster's own. Without it, the date of the key's first record counts.

## Fix

None. A root key is changed because it may have leaked, and its thief can make such marks, so keeping a way to check them would let that thief forge dates. Recording an issuer once it has been believed would help only if another of its appliances connects before the change. `issuer grace` lets such appliances back in.

## Test

`issuer.TestARestoredClusterBelievesALostIssuerAfterAChangeOfTheRootKey` is expected to fail.

## Cost

None.
