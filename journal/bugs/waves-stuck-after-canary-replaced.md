# A rollout could never go on once its only canary had skipped to a hotfix

Status: fixed

## Who found it

Independent testing of the rollouts and the agent.

## How it showed

The canary was down when the rollout reached it, and applied a hotfix when it came back. Every later run stopped, and said that no appliance had reported.

## Cause

Only a report on the rollout's own version counted as a sign of life.

## Fix

A [verified report on a later version](waves-pass-silent-canaries-after-hotfix.md) counted too, so the next wave began. But that passed a change which no appliance had run.
Now [such a wave does not pass](../absent-appliances.md), and a run with larger waves adds appliances to it, so the rollout can still go on.

## Test

`scenario.TestACanaryThatSkipsToAHotfixProvesNothing`

## Cost

As for that fix.
