# A repeated revert said that the rollout's version stayed, after it had been replaced

Status: fixed

## Who found it

Independent testing of the rollouts and the agent.

## How it showed

A revert named an object as `created`, and exited 3. The operator deleted the object, and the same revert still said that it kept the rollout's contents.

## Cause

The revert judged by the head in the closure, which is from its first run.

## Fix

It also takes the head from its listing, and calls the object `moved` if either is later.

## Test

`scenario.TestARepeatedRevertSeesThatAnObjectHasBeenMended`

## Cost

None: it had the listing already.
