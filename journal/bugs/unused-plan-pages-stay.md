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
An abort gives the root its verdict too, and at first deleted nothing. It now deletes every page of the ID that the root does not name.

## Test

`scenario.TestOnlyThePagesThatTheRootNamesAreKept` and `scenario.TestAnAbortDeletesThePagesOfARunThatWasKilled`.

## Cost

One small listing for each plan and each abort.

An ID whose run is killed while it plans keeps those pages until it is run again or aborted, and must. The cluster sees the same from a run that is only paused, and whose root will name them. They take no more room than the plan would have, which is kept for good.
