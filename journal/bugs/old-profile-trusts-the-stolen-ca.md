# A replaced CA's thief can pose as a node to an appliance with an old profile

Status: limit

## Who found it

A review of the journal.

## How it showed

After `keys ca retire`, an appliance with its old profile accepted a node's certificate that the old key had just signed. Such a node can forge its configuration.

## Cause

The old CA's key is all that the profile trusts.

## Fix

None is possible.

1. Take two runs with the same profile. In one the owner has the key, and adds a node. In the other a thief has a copy of it, makes the same node, and keeps the real ones out of the appliance's reach.
2. The appliance has the same inputs in both. It must accept the first node, so it accepts the second.
3. Pinning the nodes' keys in a profile would shut out the first. A second, offline key would only move the question to that key. An expiry would rest on the appliance's clock, and shut out every appliance that has been off.

See also [the earlier attempts](ca-rotation-trusts-the-network.md).

So `keys ca retire` refuses while any client that the cluster serves, joined or enrolled, has not been seen with the new CA. A profile that was renewed or enrolled again counts only once it has connected. With `--force` the command names each, and says that the thief can pose as a node to it.
It goes by names, so it can't see a second machine that shares one, or a disk that is put back. Nor does it name those that are shut out already: revoked or expired clients, and admins. [The manual](../../docs/leaks.md#replacing-the-ca) says so.

## Test

`e2e.TestRetireNamesTheProfilesThatStillTrustTheOldCAsThief` and `e2e.TestTheOldCAIsNotRetiredWhileAnEnrolledApplianceThatIsOffNeedsIt`

## Cost

Each appliance needs its new profile quickly.
