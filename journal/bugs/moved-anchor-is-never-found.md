# An anchor that was moved as the manual says was never found again

Status: fixed

## Who found it

Independent testing of sites.

## How it showed

`move` on one anchor's folder exited 0, and every node went on dialing the old address.

## Cause

It changed only where the anchor listens. Only nodes' folders got the new addresses.

## Fix

`move` also writes the address into the anchor's `anchors.json`, as its next move. The anchor tells its peers. Once one has reached it there, that tells the nodes, which record it in the map.
We weighed having nodes follow at once, but a mistyped address would then have stuck in their claims.

## Test

`e2e.TestAnAnchorThatMovesAloneIsFound`.

## Cost

None. The only anchor of a development cluster has no peers, so its node's folder still needs `move`.
