# A replaced CA's thief keeps some access

Status: open

**Found by:** A reading of the project's own journal.

**How it showed.** A thief who held `admin.toml` answered under a machine's name. If that machine's folder was not at hand, `keys ca rotate` listed the thief's key, for good. Until `keys ca retire`, the thief can also pose as any client.

**Cause.** The command learned keys from the machines themselves. Serving the old CA's clients is what keeps appliances working during the replacement.

**Fix.** The command lists only keys from the admin's copies of the certificates, and refuses if one is missing.

**Attempt.** The admin's copies of the profiles could vouch for the appliances' keys, as its copies of the folders do for the machines'. We listed 60,000 clients' keys in a new CA, as the machines' are.
Its certificate took 6.2 MB, and every profile holds that, under a limit of 4 MiB. A list kept elsewhere would need a new format, and the nodes of both earlier releases would ignore it.

**Why the rest can't be fixed without one.** The thief can date a certificate as they like, and could write to the register as an admin. So a node serves both old profiles and forged ones, or neither. `keys ca retire --force` chooses neither.
No list would stop the thief from posing as a node to an appliance with an old profile, since the stolen key is all that such an appliance trusts.

**Tests.** `e2e.TestARotationListsNoKeyOnTheNetworksWord` failed before. `e2e.TestAReplacedCAIssuesNoNewClient` is expected to fail.

**Cost.** An admin who has no folders must first fetch the certificates from the machines.

Known issue: Between `keys ca rotate` and `keys ca retire`, whoever has the old CA's key can pose as any client. Renew the profiles quickly, or run `keys ca retire --force` at once, which shuts out every old profile.
