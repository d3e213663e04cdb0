# An agent that was moved to another object also counted as off, for good

Status: fixed

## Who found it

Independent testing, on real processes.

## How it showed

`fleet status` counted four appliances for three agents.

## Cause

Its old marker stays.

## Fix

A marker whose report is now on another object counts only while its agent is online.

## Test

`scenario.TestAnAgentThatHasMovedToAnotherObjectIsCountedOnce`

## Cost

None.
