# `fleet status` omitted an appliance that had no version yet

Status: fixed

## Who found it

A trial of release 0.5 with 300 agents.

## How it showed

An appliance joined, and its agent was online. Nobody had created its object, and the status counted one appliance fewer, all current.

## Cause

The status went through the objects of a listing, and a listing has only objects with a version.

## Fix

An agent writes its marker before its object has a version, and the marker names the object. The status reads each marker that matches no listed object, and counts that appliance as `waiting`.

## Test

`scenario.TestAnApplianceWithoutAVersionIsWaiting`

## Cost

Eight bytes for each listed object, and one more read for each waiting appliance. A name that has joined and never run an agent still does not show, since nothing says which object is its own.
