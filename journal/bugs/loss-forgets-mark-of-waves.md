# A loss could let a run without waves pass failed canaries

Status: fixed

## Who found it

Independent testing of the clients, by reading.

## How it showed

A run had added waves to a plan without any. After a loss of the shard that held the mark of that, a run without waves was no longer refused.

## Cause

The answer that the ID was too old for the mark's shard was taken to mean that there was no mark.

## Fix

Such a run is refused unless the shard says that there is no mark.

## Test

`fleet.TestARunNeedsWavesIfTheirMarkMayBeLost`

## Cost

After that shard's loss or halt, a plan without waves goes on only with `--waves`.
