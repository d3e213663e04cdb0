# A replaced CA's thief keeps some access

Status: fixed

**Found by:** A reading of the project's own journal.

**How it showed.** A thief who held `admin.toml` answered under a machine's name. If that machine's folder was not at hand, `keys ca rotate` listed the thief's key, for good. Until `keys ca retire`, the thief can also pose as any client.

**Cause.** The command learned keys from the machines themselves. Serving the old CA's clients is what keeps appliances working during the replacement.

**The first fix.** The command lists only keys from the admin's copies of the certificates, and refuses if one is missing.

**Attempt.** The admin's copies of the profiles could vouch for the appliances' keys, as its copies of the folders do for the machines'. We listed 60,000 clients' keys in a new CA, as the machines' are.
Its certificate took 6.2 MB, and every profile holds that, under a limit of 4 MiB. A list kept elsewhere would need a new format, and the nodes of both earlier releases would ignore it.

**Why that left the rest.** The thief can date a certificate as they like, and could write to the register as an admin. So a node serves both old profiles and forged ones, or neither. `keys ca retire --force` chooses neither.
No list would stop the thief from posing as a node to an appliance with an old profile, since the stolen key is all that such an appliance trusts.

**Fix.** The [access log](../access-log.md) is that new format. The new CA signs a list of its predecessor's clients, from the admin's own notes and profiles, and nodes accept an old certificate only for a listed key with the same name and rights. See [replacing-the-ca](../replacing-the-ca.md#listing-the-clients).

**What remains** is a limit. The thief can [pose as a node](old-profile-trusts-the-stolen-ca.md) to an appliance with an old profile, and can use any client's private key that was stolen too. A rotation that an earlier release began [has no list](early-rotation-has-no-list.md), and serves every old client until it is retired.

**Tests.** `e2e.TestARotationListsNoKeyOnTheNetworksWord`, `e2e.TestAReplacedCACountsOnlyForListedKeys` and `register.TestAListOfFormerClientsCountsOnlyForTheCAThatSignedIt`.

**Cost.** An admin who has no folders must first fetch the certificates from the machines. A client of which the admin has no copy is shut out until it has a new profile.
