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

So the issuer must not be lost. [The record](../admins-record.md) has every issuer that an admin's command makes, and each command that ends an issuer's key now makes the next:

- `restore` makes it, and the record gets it with the claim, before any node starts. The nodes find the wrapped key in their first map. The control group moves it out of the map as it starts, since backups copy the map.
- `UseRootKey` has one made before it writes to the record, and so does `finish-upgrade`, for a cluster that release 0.5 has restored.

A node still makes a key if a change of the root key was interrupted. That command has failed, and any later one records the key. Forbidding it would refuse every renewal until then, which is the likelier lock-out.
Deriving the key from the root key would need no handing over, but a leaked root key alone would then be enough to sign.

A restore without the record can still lose an issuer, and so can one after an interrupted change of the root key. The refusal then says that the dates can't be verified, and `issuer grace` lets the appliances back in.

We took that for a limit, since such an issuer's certificates are the same as those of the old root key's thief. But they are so only because a root key alone makes the mark.
The node or the admin that makes an issuer could also sign its key, and the CA has certified both. A thief of `root-keys` has neither key, so the two cases would differ. That is not built.

## Test

`issuer.TestARestoredClusterBelievesALostIssuerAfterAChangeOfTheRootKey` is expected to fail. `e2e.TestNoRestoreLosesAnIssuer` covers a restore with the record, and `issuer.TestNoMarkOutlastsItsRootKey` the thief.

## Cost

None.
