# After one shard's loss, a rollout overwrote agents' reports

Status: fixed

## Who found it

Independent testing of the rollouts and the agent.

## How it showed

An accepted loss took some agents' markers, and not their reports. The next rollout committed the configuration to those reports, and called the appliances silent.

## Cause

An agent made its marker once, and never looked at it again.

## Fix

The agent watches its marker and its report. When either watch ends, as it does at a loss, the agent acknowledges the loss and makes both good. Reading them once a heartbeat was rejected, since it costs bytes on an idle link and leaves a minute's gap.
An agent that is not running makes its marker at its next start.

## Test

`e2e.TestAgentMakesItsMarkerAndItsReportAgainAfterALoss`

## Cost

An agent with `--report` holds three watches on its node, where it held one. They share its connection and its heartbeat. The node's memory was not measured.
