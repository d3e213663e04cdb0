# The agent installed a version that it had just reported as lost

Status: fixed

## Who found it

Independent testing of the rollouts and the agent.

## How it showed

Version 2 was failing its check when the cluster was restored to version 1. The agent logged the loss. When the check began to pass, it installed version 2 and reported it as applied.

## Cause

The goroutine that follows the object told the main loop nothing of a loss.

## Fix

When it learns of a loss or a rollback, the follower withdraws all that it has offered. The main loop looks at that before a check and again before a write, so a check that was already running, or a write that keeps failing, installs nothing either.
The agent then goes on keeping the version before. A withdrawn version is offered again if it turns out to be the head still.

## Test

`e2e.TestAgentDropsAVersionThatIsLostBeforeItPassesTheCheck`

## Cost

The agent holds the earlier contents in memory until the new ones are written.
