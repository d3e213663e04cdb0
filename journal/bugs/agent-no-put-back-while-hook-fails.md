# While its hook was failing, the agent left a deleted file so for minutes

Status: fixed

## Who found it

Independent testing of the rollouts and the agent.

## How it showed

After five failures of the hook, a deleted file came back only after 15 s. Nothing looked at the file while a check or a hook ran, either.

## Cause

The write and the hook shared one back-off, and the main loop slept in the wait for a command.

## Fix

The write has its own back-off, and the agent looks at the file once a second while it waits for a command. After a put-back the hook runs at once, or again if it was running.
A failing hook that changes the file itself keeps its back-off, or it would run every second.

## Test

`agent.TestTheFileIsPutBackWhileTheHookWaitsForItsNextTry` and `agent.TestTheFileIsPutBackWhileACommandRuns`

## Cost

Two more calls of `stat` a second, with the lock on the directory. The time was not measured.
