# An online appliance whose object was deleted was missing from `fleet status`

Status: fixed

## Who found it

Independent testing, on real processes.

## How it showed

A decommissioned name was given to a new appliance.

## Cause

The survey dropped deleted objects and reports before it asked about their agents.

## Fix

Such a marker counts while its agent is online, as `waiting` if the object is deleted.

## Test

`scenario.TestTheMarkerOfADeletedObjectCountsOnlyWhileItsAgentIsOnline`

## Cost

A survey also asks about decommissioned appliances.
