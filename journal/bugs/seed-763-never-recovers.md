# In one simulated run, the cluster is not healthy a minute after its faults

Status: open

## Who found it

The simulator, seed 763.

## How it showed

The cluster had not recovered a minute after the faults stopped.

## Cause

Untraced. It may be new since 0.4.

## Fix

Not tried.

## Test

`sim.TestSeedsThatStillFail` is expected to fail. A seed repeats only at its own commit.

## Cost

None yet.
