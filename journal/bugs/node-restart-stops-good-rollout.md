# A node's clean restart stopped a good rollout for good

Status: fixed

## Who found it

Independent testing, on real processes.

## How it showed

An appliance that was off counted as silent from then on.

## Cause

Nodes kept contacts only in memory.

## Fix

A node that stops cleanly hands them to its next process. See [the design](../judging-appliances.md). [A crash](node-crash-stops-good-rollout.md) still has that effect.

## Test

`scenario.TestOnlyTheLastProcessesContactsOutlastARestart`

## Cost

A new file beside the log, of about 100 bytes for each agent, between a stop and the next start.
