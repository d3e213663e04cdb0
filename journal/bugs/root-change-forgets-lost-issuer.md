# After a restore, a change of the root key shuts out renewed appliances that are still off

Status: open

## Who found it

Independent testing of the operator's tools.

## How it showed

A restore had lost the issuer's key. The root key was then changed, and the old one deleted. An appliance that had renewed under the lost issuer was told that its certificate had expired.

## Cause

Only a mark by the old root key shows that the lost issuer was the cluster's own. Without it, the date of the key's first record counts.

## What was tried

A root key is changed because it may have leaked, and its thief can make such marks, so keeping a way to check them would let that thief forge dates.

[The record](../admins-record.md) now has every issuer that an admin's command makes, and `keys root use` makes the next one itself. The refusal says that the dates can't be verified, and no longer that the certificate has expired.

One issuer is still made by a node: the first after a restore. So the bug now takes a restore, a renewal, a second restore with no admin's change in between, and then a change of the root key.
Forbidding nodes to make it would refuse every renewal after a restore until an admin's command, which is the likelier lock-out. `issuer grace` lets the appliances back in.

`restore` could make that key itself, since its access log reaches the record before any node starts. The only way that it has to hand the nodes a wrapped key is the first map, which every backup copies, and no backup may have the issuer's key. So the control group would have to move it out of the map as it starts. A node also makes an issuer after the library's `UseRootKey`, which would have to replace it too. Neither is built.

## Test

`issuer.TestARestoredClusterBelievesALostIssuerAfterAChangeOfTheRootKey` is expected to fail.

## Cost

None.
