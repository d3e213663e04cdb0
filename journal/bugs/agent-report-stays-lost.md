# A running agent never repeated a report that a loss took

Status: fixed

## Who found it

Independent testing of backups and losses.

## How it showed

An accepted loss took the report's newest version, while the configuration was on another shard. The appliance counted as silent until its next version or start.

## Cause

The agent forgot each outcome once it had committed it.

## Fix

It keeps its last eight outcomes, [watches the report](marker-lost-with-shard.md), and commits what that lacks whenever the watch ends.

## Test

`e2e.TestAgentMakesItsMarkerAndItsReportAgainAfterALoss`

## Cost

As for the marker.
