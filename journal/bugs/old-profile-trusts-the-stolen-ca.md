# A replaced CA's thief can pose as a node to an appliance with an old profile

Status: open

## Who found it

A review of the journal.

## How it showed

After `keys ca retire`, an appliance with its old profile accepted a node's certificate that the old key had just signed. Such a node can forge its configuration.

## Cause

The old CA's key is all that the profile trusts.

## What was tried

No fix is possible for an appliance that only the thief reaches: it has heard nothing since the key was good. Pinning the nodes' keys in a profile would shut out every node that is added later. See [the earlier attempts](ca-rotation-trusts-the-network.md).

`keys ca retire` now refuses while any client, joined or enrolled, has not been seen with the new CA. With `--force` it names each, and says that the thief can pose as a node to it (`e2e.TestTheOldCAIsNotRetiredWhileAnEnrolledApplianceThatIsOffNeedsIt`).

## Test

`e2e.TestAnOldProfileTrustsNoNodeThatARetiredCAHasMadeUp` is expected to fail.

## Cost

Each appliance needs its new profile quickly.
