# A revert deleted an object that its rollout had made again

Status: fixed

## Who found it

Independent testing of aborts and reverts, on real processes.

## How it showed

A rollout with `--create` made a deleted object again. Its revert committed a deletion, and exited 0. The agent kept the bad file, and the next rollout skipped the object.

## Cause

Only a first version counted as created. After a deletion, the revert put that deletion back.

## Fix

Such an object counts as `created` too: it is named and kept, and the revert exits 3.

## Test

`scenario.TestARevertKeepsAnObjectThatTheRolloutMadeAgain`

## Cost

Whoever wants the deletion back runs `delete`.
