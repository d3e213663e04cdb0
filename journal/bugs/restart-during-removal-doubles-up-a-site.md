# A restart during a node's removal put two replicas of a shard in one site

Status: fixed

## Who found it

Independent testing of three sites, on release 0.4.

## How it showed

One node of a site was being removed, and the other restarted for 5 s. Two shards settled on two sites, so the loss of one site would have stopped them.

## Cause

The planner chose only among the nodes that answered.

## Fix

A replica whose node is not gone stays where it is while a node that is down would spread its group over more zones. To give that node up, an admin removes it too.

## Test

`control.TestARemovalWaitsForASilentNodeThatKeepsTheZonesApart`.

## Cost

Such a removal waits until the other node is back or removed.
