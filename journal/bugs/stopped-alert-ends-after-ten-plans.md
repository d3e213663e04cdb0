# The alert for a stopped rollout ended after ten more plans

Status: fixed

## Who found it

Independent testing, on real processes.

## How it showed

`rollouts list` still said `stopped`.

## Cause

The exporter served only the latest ten, and none of a wider prefix.

## Fix

It adds up to ten older ones that are stopped, and those of wider prefixes.

## Test

`scenario.TestASurveyKeepsStoppedRolloutsAndTheTimeThatAnApplianceFellBehind`

## Cost

The alert lasts until the rollout is finished, aborted or reverted, even if a new ID has replaced it.
