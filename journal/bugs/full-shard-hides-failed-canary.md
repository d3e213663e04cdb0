# An agent whose report hung still vouched for the old one

Status: fixed

## Who found it

Independent testing of the agent.

## How it showed

The nodes of a report's shard were short of space. A canary went back and rejected a change, but stayed `current` and `applied`, and its wave passed.

## Cause

[An earlier fix](unwritable-report-hides-failure.md) told the nodes only once the commit had returned an error. On a shard that takes no commits, it waits for ever.

## Fix

A goroutine of its own tells the nodes once news has been owed for 2 s, whatever the reason, and again once the report has it.

## Test

`e2e.TestAnAgentWhoseReportHangsDoesNotVouchForIt`

## Cost

Two reads and two watches for each report that takes over 2 s. The appliance is `silent` or `unknown` meanwhile.
