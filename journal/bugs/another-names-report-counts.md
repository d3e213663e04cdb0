# A report that another name wrote was shown as the appliance's own

Status: fixed

## Who found it

A trial of release 0.5 with 300 agents.

## How it showed

A pipeline that may write the whole fleet's prefix committed an edited report. The status and the waves believed it.

## Cause

A marker proved that some reader of the object keeps the report, but nothing tied the report's versions to that reader.

## Fix

[The marker's author owns the report](../what-a-fleet-records.md). Another name's version counts as silent, and is shown with its author.

## Test

`scenario.TestAReportThatAnotherNameWroteCountsForNothing`, `scenario.TestARunThatIsWaitingTakesNoReportOfAnotherName` and `scenario.TestAReportOutlastsTheReplacementOfItsAppliance`

## Cost

Each read of a report brings one more signed statement. An agent of release 0.5 that replaces one of another name counts as silent until it is upgraded.
