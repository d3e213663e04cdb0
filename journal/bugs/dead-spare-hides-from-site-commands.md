# Status takes a lost site's dead, empty node for its replacement

Status: fixed

## Who found it

Independent testing of three sites, on release 0.4.

## How it showed

For two lost nodes it printed no `node add` and one `node remove`. The replicas then lay in two sites.

## Cause

Every node without replicas counts as one that has just been added, and has yet to start.

## Fix

`node add` marks the node as new in the map, and the node deletes the mark when it first runs. Any other silent node is lost.

Counting every silent node as lost would advise the removal of the one that has just been added. The anchors know whether a node has run, but they may be gone with its site.

## Test

`cli.TestADeadNodeWithNoReplicaIsNotTakenForAReplacement`, and `e2e.TestALostSiteIsReplacedByTheCommandsThatStatusPrints` for the mark.

## Cost

One more change of the map for each added node.
