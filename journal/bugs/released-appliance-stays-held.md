# A released appliance that the change took down still counted as held

Status: fixed

## Who found it

Independent testing of the waves, on real processes.

## How it showed

A canary was held at its commit, and released while its wave was watched. It took the change and went down. `rollouts show` and `fleet status` called it held, and the next wave began.

## Cause

The agent did not withdraw its report of the hold before it installed, and a wave excused that report whatever the contact was.

## Fix

A wave excuses a hold only while the agent is online, and a watch needs a heartbeat from it too. The agent also replaces `held` by `confirming` before it takes the head, even if an earlier process made that report. That alone would not do, since a report that fails holds up no version.

## Test

`scenario.TestAHeldApplianceThatLosesContactIsSilent`, `agent.TestAnAgentWithdrawsItsHoldBeforeItTakesAChangeThatCutsItOff`

## Cost

A held appliance that is switched off during its rollout counts as silent. An agent reads its report before the first new version after a start or a hold, and waits up to 5 s for that.
