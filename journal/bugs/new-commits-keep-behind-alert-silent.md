# Each new commit started an appliance's hour behind again

Status: fixed

## Who found it

Independent testing, on real processes.

## How it showed

A stuck appliance under a busy pipeline never counted as long behind.

## Cause

The time was the head's.

## Fix

It is that of the first version that the appliance lacks.

## Test

`scenario.TestASurveyKeepsStoppedRolloutsAndTheTimeThatAnApplianceFellBehind`

## Cost

One more read for an appliance that lacks several versions.
