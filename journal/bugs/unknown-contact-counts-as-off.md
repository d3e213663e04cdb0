# A wave excused an appliance that may have returned and been cut off

Status: fixed

## Who found it

A review of the journal and of the design. Independent testing of the waves then showed three of the cases on real processes.

## How it showed

An appliance was off before its commit. It returned, took the change and went down. It still counted as off if a node was down or had restarted, if its agent was that of `a6a137e1`, or in `rollouts show` if no run had seen it return. For ten minutes after a node's restart, an unknown contact counted as off too.

## Cause

The record of an absence stood until a run saw a return. So whatever kept the return from being seen was good news.

## Fix

The burden is the other way round. The record has a stamp, of the last contact or else of the nodes' memories, and an appliance is off only while every node answers and the stamp is the same. `rollouts show` asks the nodes too. An agent that does not name itself in its watches is never excused.
An agent that committed a report before every install would leave a fact that outlasts a node's restart. But a report that fails would then have to hold up the version, even a revert.

## Test

`scenario.TestAnApplianceIsNotOffIfANodeMayHaveSeenItReturn`, `scenario.TestAReturnAfterTheLastRunIsShown`, `scenario.TestAnAgentThatCanGetAVersionUnseenIsNeverOff`, `scenario.TestAfterARestartAWaveExcusesAnApplianceOnceTheNodesSayThatItIsOff`

## Cost

If a node restarts, joins or leaves during a rollout, the appliances that were off at their commits count as silent until they report. The rollout then needs a higher `--max-failed`.
