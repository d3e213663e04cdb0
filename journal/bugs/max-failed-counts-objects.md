# The limits counted objects, and not appliances

Status: fixed

## Who found it

Independent testing, on real processes.

## How it showed

Four appliances that shared an object failed, and `--max-failed 1` let the wave pass.

## Cause

Each object had only the state of its worst agent.

## Fix

The gate and all counts take each agent.

## Test

`scenario.TestAPipelinesResultsAreTrueOfItsAppliances`, `scenario.TestOnlyAReaderOfAVersionCanReportOnIt`

## Cost

The counts of appliances may add up to more than the committed objects.
