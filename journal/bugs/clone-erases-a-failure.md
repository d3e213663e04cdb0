# A clone's success replaced a canary's failure

Status: fixed

## Who found it

Independent testing of the waves, on real processes.

## How it showed

Two machines ran one appliance's agent. One rejected a change, and the other's slower hook succeeded. The stopped rollout then went to the whole fleet.

## Cause

A report keeps one outcome for each version, whoever wrote it, and the waves never looked at clones.

## Fix

A wave counts a success or a hold as silence while two processes keep that report. An agent also states its failure again when another writer has replaced it, so the failure outlasts the clone.
Random lives, with seed 27, showed that the first rule is not enough: after a node's fault, a clone takes two heartbeats to show again. Agents before release 0.5 have only that rule. In their reports, a clone's success looks just like a second try that succeeded.

## Test

`scenario.TestAClonesSuccessPassesNoWave`, `e2e.TestAnAgentStatesItsFailureAgainAfterAClonesSuccess`

## Cost

Before a wave passes, and in `rollouts show`, the nodes are asked about every agent that has applied the change. A cloned appliance counts against `--max-failed`.
