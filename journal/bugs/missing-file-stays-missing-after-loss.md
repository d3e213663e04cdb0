# After a loss, an appliance had no file, and `fleet status` called it current

Status: fixed

## Who found it

Independent testing of the agent.

## How it showed

A restore lost the appliance's version, and its file was removed while its agent was stopped. The new agent wrote nothing and reported nothing, so the restored report stood.

## Cause

The follower decided what a loss holds back. It never saw the file, and went by the record alone.

## Fix

The follower now offers every head, and `clearHead` decides by the file. A missing or empty file gets the head once the loss is accepted. A file that the record does not explain stays, and the head is reported as failed.

## Test

`agent.TestAfterALossOnlyAFileThatMayHoldTheLostVersionStays`

## Cost

None.
