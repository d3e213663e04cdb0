# Status takes a lost site's dead, empty node for its replacement

Status: open

## Who found it

Independent testing of three sites, on release 0.4.

## How it showed

For two lost nodes it printed no `node add` and one `node remove`. The replicas then lay in two sites.

## Cause

Every node without replicas counts as one that has just been added, and has yet to start.

## Fix

Not made. Counting every silent node as lost would advise the removal of the one that has just been added. The status needs the fact that a node has run, which its anchors have.

## Test

`cli.TestADeadNodeWithNoReplicaIsNotTakenForAReplacement` is expected to fail.

## Cost

None yet.
