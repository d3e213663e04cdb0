# A replaced CA's thief keeps some access

Status: open

**Found by:** A reading of the project's own journal.

**How it showed.** A thief who held `admin.toml` answered under a machine's name. If that machine's folder was not at hand, `keys ca rotate` listed the thief's key, for good. Until `keys ca retire`, the thief can also pose as any client.

**Cause.** The command learned keys from the machines themselves. Serving the old CA's clients is what keeps appliances working during the replacement.

**Fix.** The command lists only keys from the admin's copies of the certificates, and refuses if one is missing.

**Why the rest can't be fixed.** The thief can date a certificate as they like, and no record of the appliances' keys exists that the thief, as an admin, could not have written. So a node serves both old profiles and forged ones, or neither. `keys ca retire --force` chooses neither.

**Tests.** `e2e.TestARotationListsNoKeyOnTheNetworksWord` failed before. `e2e.TestAReplacedCAIssuesNoNewClient` is expected to fail.

**Cost.** An admin who has no folders must first fetch the certificates from the machines.

Known issue: Between `keys ca rotate` and `keys ca retire`, whoever has the old CA's key can pose as any client. Renew the profiles quickly, or run `keys ca retire --force` at once, which shuts out every old profile.
