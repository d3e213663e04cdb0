# The commands for a lost site put its new node on another site's anchors

Status: open

## Who found it

Independent testing of three sites, on release 0.4.

## How it showed

Each site had its own set of anchors. After one was replaced by the printed commands, the loss of another stopped commits.

## Cause

The advice names only anchors that a live node reports, and `node add` picks the set with the fewest nodes, whatever its zones.

## Fix

Not tried.

## Test

`topology.TestANewNodeGetsNoAnchorsOfAnotherSite` is expected to fail.

## Cost

None yet.
