# The state directory that made a lost plan can't abort it

Status: fixed

## Who found it

Independent testing of rollouts.

## How it showed

A loss took a plan's root. An abort with the planner's state directory failed, while one with a new state directory worked.

## Cause

The directory has proof of the root, so the call on it reports the loss. The root is hidden, so nobody acknowledges that.

## Fix

Once the shard has stated the loss of a plan's root, page or earlier record, the client forgets its proof of that, and asks again. It then finds a lost plan, as any other machine does.
This acknowledges nothing else: the notice for all objects, and the loss of any version of the application's, are still reported. A rollback that no admin has accepted still halts the shard.

## Test

`scenario.TestThePlannersOwnStateCanAbortALostPlan`, and the planner's cases in `scenario.TestARepeatNeverPlansAgainAfterALoss`.

## Cost

None.
