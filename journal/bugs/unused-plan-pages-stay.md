# The pages of a plan that never got its root stayed for ever

Status: fixed

## Who found it

A review of the design.

## How it showed

A run that was killed while it planned, lost a race, or ran into its quota left pages that nothing named. They counted toward its quota, and no retention dropped them.

## Cause

Each try stores its pages under a new random name, and nothing deleted any.

## Fix

Once the root has its verdict, the run that tried to store it deletes the ID's other pages under its prefix. A run that is refused for its quota deletes its own.

## Test

`scenario.TestOnlyThePagesThatTheRootNamesAreKept`

## Cost

One small listing for each plan. An ID whose run is killed while it plans, and is never run again, keeps those pages, as a finished rollout keeps its plan.
