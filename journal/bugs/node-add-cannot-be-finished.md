# An interrupted `node add` could not be finished with any set of anchors but the first

Status: fixed

## Who found it

Independent testing of the operator's commands.

## How it showed

The map had the node, and its folder was not written. Every repeat said that the name was taken.

## Cause

One tuple assignment read the node's set from a slice, and deleted that element. The deletion ran first, so the repeat asked for other anchors, and looked like another node.

## Fix

Two statements. A search found no other assignment that indexes a slice and changes it.

## Test

`topology.TestANewNodeGetsNoAnchorsOfAnotherSite`.

## Cost

None.
