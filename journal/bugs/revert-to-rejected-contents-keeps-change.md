# A revert exited 0 while an appliance went on running the change

Status: fixed

## Who found it

Independent testing, on real processes.

## How it showed

The appliance had rejected the version before the rollout's. It rejected those contents again, and went back to the reverted change.

## Cause

A revert read no reports. The widened model then showed the same for an object that another rollout had put back.

## Fix

After its last commit, a revert reads the reports on every object that has its earlier contents again. It waits up to `--timeout` for an appliance that has never applied those, names any that fails or stays silent, and exits 3.

## Test

`scenario.TestARevertSaysWhereTheChangeIsBackOrStillRuns`, `scenario.TestAPipelinesResultsAreTrueOfItsAppliances`

## Cost

One listing, and one read for each agent, after the commits.
