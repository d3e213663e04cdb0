# The manual did not say that a removal waits for a node of another zone

Status: fixed

## Who found it

Independent testing of the core.

## How it showed

With four zones and one dead node, `node remove` of a live node of another zone did not end. Release 0.4 finished it.

## Cause

The planner keeps a replica where it is, if moving it now would put two of a shard's three in one zone while a better node is only down. Finishing would let the loss of that zone stop the shard. The manual named only a node of the same zone.

## Fix

The bug was in the manual, which now gives the rule and its cures. The wait is intended: it is the fix for [a removal that put two replicas in one site](restart-during-removal-doubles-up-a-site.md).
The planner can't know that a silent node is gone for good. An admin says so by removing that node too, and meanwhile the shard keeps its replica and serves.

## Test

`control.TestARemovalWaitsForASilentNodeThatKeepsTheZonesApart` shows the rule.

## Cost

None.
