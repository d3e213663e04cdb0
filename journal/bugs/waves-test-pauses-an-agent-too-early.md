# A test of waves paused an agent before it had applied the change

Status: fixed

## Who found it

CI.

## How it showed

`e2e.TestWavesTellAppliancesThatWereOffFromThoseThatWentSilent` found the appliance silent, but not silent after applying.

## Cause

By reading: it waited for three current appliances and one behind, which also holds after the first of the wave's three commits.

## Fix

It also waits until the rollout counts two appliances as applied. Its assertions are unchanged.

## Test

That test.

## Cost

None.
