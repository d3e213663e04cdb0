# A hold hid a canary that had gone back

Status: fixed

## Who found it

Independent testing of the agent, before the release.

## How it showed

A change cut a canary off, and it went back. A technician held its file and mended the link. The canary then counted as held, and the rollout went on.

## Cause

The agent had yet to blame the version, so it reported it as `held`, like any head that it had not tried.

## Fix

A version that the agent has gone back from is reported as failed during a hold. It is judged after the release.
The first fix missed an agent that had gone back by two steps, or was on its second trial. Further testing found both.

## Test

`agent.TestAHoldDoesNotHideThatTheAgentHasGoneBack`, `agent.TestAHoldHidesNoVersionThatTheAgentHasLeft`

## Cost

Such an appliance counts as failed until then, even if only an outage made it go back.
