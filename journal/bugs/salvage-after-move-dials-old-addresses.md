# A salvage could not read disks that had moved to new hosts

Status: fixed

## Who found it

Independent testing of the operator's tools.

## How it showed

The anchors were lost, and the nodes' folders were given new addresses with `move`. The nodes ran and answered `status`, but the salvage said that no replica offered a log, and blamed the anchors.

## Cause

The admin dialled the addresses in the map, which learns of a move only through the control group. The dial's error was thrown away.

## Fix

A node's status now has the new addresses from its folder that the map lacks, and the admin dials those. If a node runs and the admin still can't reach it, the salvage gives the dial's error.

## Test

`e2e.TestASalvageReadsDisksThatHaveMovedToNewHosts`.

## Cost

One more field in the status. The node that answers must run this release, and its folder must have the others' new addresses.
