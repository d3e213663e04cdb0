# A wave passed a failing appliance that shared its object with another

Status: fixed

## Who found it

Independent testing of the rollouts and the agent.

## How it showed

Two agents followed each object. One applied the change at once, and the other failed its check some seconds later. The rollout went through all its waves, and counted no failure.

## Cause

One report of `applied` settled an object, though the listing had shown the other report.

## Fix

An object is silent while any report has spoken only of earlier versions of it. Such a report counts only if it has that version's hash, or any appliance could hold a rollout up with a marker for another's object.

## Test

`scenario.TestAWaveWaitsForEveryAgentOfAnObject`

## Cost

One read for each report that is behind, where an object has several. The report of a retired agent must be deleted, or its object stays silent.
