# After a loss, a rollout wrote its contents over the reports of appliances that were off

Status: fixed

## Who found it

Independent testing of the waves, on real processes.

## How it showed

One shard's loss took some markers, and left their reports. The next rollout replaced 2 of 12 reports by the configuration.

## Cause

A plan knew a report only by its marker, which lies on another shard, and which only a running agent makes again.

## Fix

A listing says whether each shard has ever had a loss. If any may have, the plan reads each target, and skips those that hold a report.
The first attempt put that flag on each listed object, and so missed a shard that had lost them all.

## Test

`scenario.TestAPlanSkipsAReportWhoseMarkerIsLost`

## Cost

One empty listing for each plan. In a cluster that has had a loss or a restore, each new plan reads all of its objects.
