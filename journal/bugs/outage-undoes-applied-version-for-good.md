# An outage undid an applied version for good if the head had failed

Status: fixed

## Who found it

Independent testing of the agent, before the release.

## How it showed

Version 2 was applied, and version 3 failed. An outage then covered the last test of the link. The agent went back to version 1, and stayed there once the cluster was back.

## Cause

It tried a postponed version again only if that was the head.

## Fix

While the head is rejected or fails its check, the agent fetches the newest applied version that it has left, and gives that another trial. The head stays rejected.
Since 0.6 a version is applied only [once its trial is over](../agent-machine.md), and is never taken back, so that code is gone.

## Test

`agent.TestAnAppliedVersionIsNeverTakenBack`

## Cost

None.
