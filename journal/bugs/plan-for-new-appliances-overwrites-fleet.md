# A plan for new appliances gave their file to the whole fleet

Status: fixed

## Who found it

Independent testing, on real processes.

## How it showed

`rollouts plan FILE --list new.txt --create` printed a command without the list, which replaced every head.

## Cause

That command took a list only as names to create, unlike `rollout`.

## Fix

It takes the list as `rollout` does, and prints it.

## Test

`e2e.TestAPlanIsReviewedAndRunLater`

## Cost

To change all objects and create some in one plan, list them all.
