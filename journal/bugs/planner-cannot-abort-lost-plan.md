# The state directory that made a lost plan can't abort it

Status: open

## Who found it

Independent testing of rollouts.

## How it showed

A loss took a plan's root. An abort with the planner's state directory failed, while one with a new state directory worked.

## Cause

The directory has proof of the root, so the call on it reports the loss. The root is hidden, so nobody acknowledges that.

## Fix

Not tried. The rollout's calls could acknowledge the loss of their own hidden objects.

## Test

`scenario.TestThePlannersOwnStateCanAbortALostPlan` is expected to fail.

## Cost

None.
