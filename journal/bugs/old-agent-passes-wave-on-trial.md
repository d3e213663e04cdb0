# A wave passed on an agent of release 0.5 whose trial then failed

Status: fixed

## Who found it

Independent testing, on real processes.

## How it showed

The canary went back after the rollout had exited 0.

## Cause

Such an agent says `applied` during its trial.

## Fix

An agent that states no level, and that has said `confirming` without the trial's length, counts as silent unless an admin has vouched for it.
The first fix doubted agents of 0.6 whose earlier reports a retention had dropped. The level of a connection now counts, and no settled version is doubted.

## Test

`scenario.TestTheConnectionOfAnAgentShowsThatItsSuccessIsFinal`, `scenario.TestAnOldAgentsSuccessDuringATrialPassesNoWave`

## Cost

One more read for each agent that states no level. Agents of 0.5 with `--confirm-within` must be upgraded, or fit in `--max-silent`.
