# After `node remove` of two dead nodes, `accept-loss` could never finish

Status: fixed

## Who found it

Independent testing of the operator's tools.

## How it showed

Two of a shard's three machines died, and the admin ran `node remove` on both. `accept-loss` then dropped the shard, and waited for ever for the old replicas' deletion. The range never served again, and every `revoke` timed out.

## Cause

The change that drops the shard leaves those nodes with no replica, so it completes their removal. The map does not keep a former node's anchors, and the command wrote a deletion only in the name of a node that was still in it.

## Fix

For a removed node the command tries every set of anchors at once (`deleteFor` in `internal/operator/rescue/loss.go`). Only the node's own set has its record, and lets it join.
That also frees a cluster that is stuck already. Keeping such nodes in the map would have made two releases apply one entry differently, and taking a removed node for deleted is wrong if it is only cut off.

The node's set of anchors must still be in the cluster. A review of the journal found that nothing ensured that, so from feature level 3 no set can be removed until such a loss has been released.

## Test

`scenario.TestALossIsAcceptedAfterItsNodesWereRemoved`, which failed before, and `control.TestTheAnchorsOfARemovedNodeStayUntilItsShardsLossIsReleased`.

## Cost

The other sets keep an entry with the node's name and no record. Nothing was measured.
