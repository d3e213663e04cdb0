# A wave gives up on an agent that is still confirming the version before

Status: fixed

## Who found it

Independent testing, with real agents in network namespaces.

## How it showed

A rollout came just after another change, with `--confirm-within 1m`. It stopped after 30 s, called its canary silent, and asked whether the agents had `--report`.

## Cause

A newer version waits for a running trial, and is not in the report meanwhile. The gate added only the trial of the rollout's own version to its patience.

## Fix

It adds that of an earlier version too.

## Test

`scenario.TestAWaveWaitsForTheTrialOfTheVersionBefore`

## Cost

None.
