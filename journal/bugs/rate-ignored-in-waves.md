# `--rate` was not kept in waves

Status: fixed

## Who found it

Independent testing of the rollouts and the agent.

## How it showed

With `--waves` and `--rate 0.2`, six commits went out at once.

## Cause

A wave commits in batches, and each batch began its pacing afresh. At that rate a batch is one object.

## Fix

A run carries the time of its next start from batch to batch, and from wave to wave.

## Test

`scenario.TestWavesKeepToTheRate`

## Cost

None beyond the rate that was asked for.
