# A pipeline's next run skipped canaries that had failed

Status: fixed

## Who found it

Independent testing, on real processes.

## How it showed

A rollout of files stopped at its canaries. The next run had a new ID, found them unchanged, and sent the change to everyone. A fourth run exited 0 with 140 appliances failed.

## Cause

The gate read reports only on the commits of its own ID.

## Fix

It also counts the appliances of unchanged objects, and a ring that is left out needs one that has applied its file. See [the design](../judging-appliances.md).
A second round of testing changed the canaries' files too, and the one that had been cut off passed for off. A wave now excuses no appliance that is silent in the unfinished rollout that made its head.

## Test

`scenario.TestNoLaterRolloutExcusesTheCanaryThatAnUnfinishedOneHasCutOff`, `scenario.TestAPipelinesResultsAreTrueOfItsAppliances`, `scenario.TestANewIDDoesNotPassTheCanariesOfAStoppedRollout`, `scenario.TestANewIDWaitsForTheWindowAndTheWatchOfACancelledRollout`

## Cost

An old failure counts against `--max-failed` until its file is mended. A run in waves reads the reports of all its unchanged objects, even if it has nothing to commit.
