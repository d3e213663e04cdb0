# A repeated plan confirmed waves that it dropped

Status: fixed

## Who found it

Independent testing of aborts and reverts, on real processes.

## How it showed

`rollouts plan` was repeated with `--waves`. It exited 0 and printed the waves, but neither the plan nor the command that it printed had them. That command changed the whole fleet at once.

## Cause

A run may bring its own waves, so the comparison with the plan ignored them, even for a command that only plans.

## Fix

Such a command exits 5 if it gives other waves, another limit, another watch or another message than the plan has.

## Test

`scenario.TestARepeatedPlanRefusesWavesThatItWouldDrop`

## Cost

None.
