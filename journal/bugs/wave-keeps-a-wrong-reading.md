# A wave missed a failure behind a reused version number, or in a damaged report

Status: fixed

## Who found it

A review of the design. Independent testing then showed both on real processes.

## How it showed

After a loss, an agent reported a failure under a version number that the run had read before, and the run kept its old reading. Where two agents followed one object, one's success stood in for the other's damaged report.

## Cause

Readings were kept by the report's version number alone. A report that could not be read was stored as no agent at all.

## Fix

A reading is kept by the version's hash. An unreadable report has a state of its own, which counts as silent, and is tried again at each count.

## Test

`fleet.TestAReportThatReusesALostVersionsNumberIsReadAgain`, `fleet.TestAnotherAgentsSuccessDoesNotStandInForAnUnreadableReport`

## Cost

40 more bytes of memory for each report.
