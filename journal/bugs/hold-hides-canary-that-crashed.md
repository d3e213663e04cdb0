# A hold hid a change that had crashed its canary

Status: fixed

## Who found it

Independent testing of the agent.

## How it showed

A change took a canary down in each run of its hook. A technician held and repaired the file. The canary counted as `held`, and the rollout went to the whole fleet.

## Cause

Only the record knew of a run that ended with the agent, and a held agent did not report that. The same held for a wait for the link.

## Fix

A held agent reports the version as failed if its record has a run or a wait that did not succeed. A trial with nothing to go back to now records its run too.

## Test

`agent.TestAHoldHidesNoTryThatEndedWithTheAgent` and `agent.TestAHoldLeavesAnUnfinishedTrialConfirming`.

## Cost

A good version counts as failed if the agent was stopped in its trial, and the file is then held. That lasts until it has succeeded after the release.
