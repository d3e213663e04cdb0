# A stopped rollout went on past silent canaries once they had a hotfix

Status: fixed

## Who found it

Independent testing of the rollouts and the agent.

## How it showed

A bad version cut off three canaries, and the rollout stopped. Someone committed the old contents for them, which they could not fetch. The same command then committed everywhere.

## Cause

A wave waited for no version that had been replaced, on the grounds that an agent skips to the head.

## Fix

A silent object is excused only if it has been deleted, or if its agent has reported on a later version. That report's hash must match the version's receipt, or another appliance could speak for it.
Such a report also counts as a sign of life, so a rollout whose only canary skipped its version is not stopped for ever.

## Test

`scenario.TestAHotfixDoesNotExcuseASilentCanary`. `TestAWaveWaitsForNoVersionThatHasBeenReplaced` expected the old rule, and now has the agent report on the hotfix.

## Cost

One read for each silent object whose report names a later version. The time was not measured.
