# A revert exited 0 while an appliance went on running the change

Status: fixed

## Who found it

Independent testing, on real processes.

## How it showed

The appliance had rejected the version before the rollout's. It rejected those contents again, and went back to the reverted change.

## Cause

A revert read no reports. The widened model then showed the same for an object that another rollout had put back.

## Fix

After its last commit, a revert reads the reports on every object that has its earlier contents again. It waits up to `--timeout` for them, and exits 3 if one fails, or stays silent and has never applied those contents. One that has applied them may refuse them now, as after a final approval, so it is waited for too while it is online.
A second round of testing added an appliance that is held with the change, and one that is off after a final approval. Both are named.

## Test

`e2e.TestTheRevertOfAFinalChangeNamesAnApplianceThatIsOff`, `scenario.TestARevertNamesAnApplianceThatIsHeldWithTheChange`, `scenario.TestARevertWaitsForAnApplianceThatNowRefusesItsEarlierContents`, `scenario.TestARevertSaysWhereTheChangeIsBackOrStillRuns`, `scenario.TestAPipelinesResultsAreTrueOfItsAppliances`

## Cost

One listing, and at least one read for each agent, after the commits. A revert lasts until its online appliances have reported, and for the trial of one that never ran the earlier contents.
