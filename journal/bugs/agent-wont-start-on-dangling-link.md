# The agent would not start on a link whose target was missing

Status: fixed

## Who found it

Independent testing of the rollouts and the agent.

## How it showed

`--file` was a link into a directory that a reboot empties. The agent exited 1 at every start.

## Cause

`resolveLinks` needed the whole chain of links to exist.

## Fix

It follows the last links itself, and needs only the target's directory. A loop of links is still an error.

## Test

`e2e.TestAgentWritesTheMissingTargetOfALink`

## Cost

None is expected, and none was measured.
