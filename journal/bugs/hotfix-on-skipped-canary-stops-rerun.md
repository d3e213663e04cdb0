# A hotfix on a skipped canary kept a rollout from finishing

Status: fixed

## Who found it

Independent testing, on real processes.

## How it showed

Every repeat stopped as `empty_wave`.

## Cause

Each run worked out from today's heads which rings needed a commit.

## Fix

The stored plan decides that.

## Test

`scenario.TestAHotfixInARingThatIsLeftOutStopsNoRepeat`

## Cost

None.
