# The commands for a lost site put its new node on another site's anchors

Status: fixed

## Who found it

Independent testing of three sites, on release 0.4.

## How it showed

Each site had its own set of anchors. After one was replaced by the printed commands, the loss of another stopped commits.

## Cause

The advice names only anchors that a live node reports, and `node add` picks the set with the fewest nodes, whatever its zones.

## Fix

For a set that only lost nodes use, `status` prints `anchor add`, `--anchor-set` and `anchor remove`. Unasked, `node add` takes no set with half of its anchors in one other zone, unless the cluster has only that set.

## Test

`topology.TestANewNodeGetsNoAnchorsOfAnotherSite` and `cli.TestASetThatOnlyLostNodesUseIsReplacedWithThem`.

## Cost

Nobody reports on such a set, so the advice replaces it even if its anchors still run.
