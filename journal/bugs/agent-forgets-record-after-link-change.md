# After a link on its path changed, the agent lost its record and its lock

Status: fixed

## Who found it

Independent testing of the rollouts and the agent.

## How it showed

With `--file current/app.conf`, a switch of `current` made the next start repeat the hook, and let a second agent start beside the first.

## Cause

The record's folder was named after the link's target at the start.

## Fix

The folder is named after the path as it was given. At its start the agent takes over the record and the proofs of any other folder whose record is newer and names the same file. That covers earlier releases' folders, and another spelling of the path.

## Test

`e2e.TestAgentKeepsItsRecordWhenALinkChanges`

## Cost

If an agent whose path has a link goes back to an earlier release, that finds no record, and runs the hook once more.
