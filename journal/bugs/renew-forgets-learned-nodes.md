# `renew --self` tried only the nodes of the profile

Status: fixed

## Who found it

Independent testing of `node remove`.

## How it showed

Once the nodes of a profile had been removed, `renew --self` failed with "connection refused", though every other command found the cluster.

## Cause

The list of nodes in the state directory was read only when a call's own search had failed. A renewal dials by itself, and this one follows no call.

## Fix

If no node has decided, `Client.Renew` reads that list, and tries again if it has other addresses.

## Test

`e2e.TestAClientRenewsItselfAfterTheNodesOfItsProfileAreGone`.
