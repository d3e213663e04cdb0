# `fleet status` named a version that a restored appliance no longer had

Status: fixed

## Who found it

Independent testing of the agent.

## How it showed

Version 2 was applied, and version 3 failed its check. The appliance's disk was then restored to version 1, and `fleet status` still gave 2 as applied.

## Cause

The applied version was inferred from the report's list of outcomes. An outcome that the list had already was no news, so nothing could take the version back.

## Fix

The agent states its applied version with each commit of its report, and a change of that alone is news. `none_applied` stands for no version. Going back to another version than before is news too.
An appliance that once applied the head, and now has an earlier version, is `behind`.

## Test

`agent.TestTheReportGivesTheVersionThatARestoredApplianceHas`

## Cost

A restore may cost one more commit of the report.
