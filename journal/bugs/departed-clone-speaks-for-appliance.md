# A clone that had left still spoke for a held appliance

Status: fixed

## Who found it

Independent testing of the agent, before the release.

## How it showed

A clone applied version 2 and left. `fleet status` called the appliance `current`, though it was held on version 1, and a wave of that canary alone passed.

## Cause

An agent stated only its failures again when another writer had changed its report.

## Fix

It states again whatever is worse here than in the report: a failure, a hold, a trial, or a lower applied version. That order has no cycle, so two agents come to rest.
A clone's failure stays on purpose, since the change may be what has made the clone leave.

## Test

`agent.TestClonesAgreeOnTheWorseOfTheirReports`

## Cost

One more report for each that a clone makes.
