# A hook that moved its file aside and back ran for ever

Status: fixed

## Who found it

Independent testing of the fixes to the agent. No release had it.

## How it showed

A hook moved the file away for two seconds, moved it back and exited 0. It ran again and again with no pause, and the version was never reported applied.

## Cause

Since [an earlier fix](agent-no-put-back-while-hook-fails.md), the agent puts a missing file back while the hook runs, and then runs the hook again. It took each of the hook's own changes for another's.

## Fix

A run counts if the very file that it was given is in place at its end. Otherwise the hook runs once more, and during that run the agent leaves the file alone. So a hook that restores the file from a copy comes to an end too.

Counting every run that leaves the right contents was rejected: after another's edit and a put-back, the hook may have loaded the edit.

## Test

`agent.TestAHookThatMovesItsFileAsideComesToAnEnd`

## Cost

A file that is lost during that second run comes back only when the run ends. A hook that removes the file for over a second, and restores it from a copy, runs twice.
