# An appliance that returned and was cut off still counted as off

Status: fixed

## Who found it

A review found the first cause, and its test the second. No release had it.

## How it showed

An appliance was off before its wave, came back, took the change and lost its link. It did not count against `--max-failed`, and the next wave began.

## Cause

1. A run noticed a return only if the agent was online at the moment of a count.
2. A node knew an agent only by the watch on its marker. After an outage each watch pauses by itself, for up to a quarter of a heartbeat. So the configuration's watch could bring the change first, and no node ever saw the agent.

## Fix

The wave's record has a stamp of the last contact, and any other stamp is a return. An agent names its marker in every watch, so it is seen before it gets a version.
The agents of `a6a137e1` don't, and so are [never excused](unknown-contact-counts-as-off.md). Taking any watch on the configuration for theirs would excuse nobody where several agents share an object.

## Test

`scenario.TestAnApplianceThatReturnsAndIsCutOffBetweenTwoRunsIsSilent`, `scenario.TestAnApplianceThatNoticesARestartLateIsNotExcusedOnceItIsCutOff`

## Cost

About 50 bytes in each of an agent's watches, and 21 in its report before compression.
