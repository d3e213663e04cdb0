# While a check ran, the agent left a deleted file so

Status: fixed

## Who found it

Independent testing of the rollouts and the agent.

## How it showed

A new version made the check hang, and the live file was deleted meanwhile. It was still missing 15 s later.

## Cause

The agent looked at the file only between commands.

## Fix

It [looks once a second](agent-no-put-back-while-hook-fails.md) while it waits for one.

## Test

`agent.TestTheFileIsPutBackWhileACommandRuns`

## Cost

As for that fix.
