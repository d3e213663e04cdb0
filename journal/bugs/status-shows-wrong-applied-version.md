# `fleet status` gave an earlier applied version, or none

Status: fixed

## Who found it

Its author noticed the missing version, and a review the wrong one. No release had it.

## How it showed

An appliance that had applied versions 1 and 2, and was then held, showed version 1. After eight failed checks it showed none.

## Cause

The version was searched for among the outcomes, where a hold or a failure replaces a success, and only eight are kept.

## Fix

A report has `last_applied` whenever its outcomes no longer show that version.

## Test

`agent.TestAHeldAgentReportsWhatItLastApplied`, `fleet.TestAReportKeepsTheLastAppliedVersionWhenItsOutcomeGoes`

## Cost

None.
