# The agent tries a reverted version again if a later one fails

Status: open

## Who found it

Independent testing of [the fix that caused it](failed-change-after-outage-goes-back-two.md).

## How it showed

An outage took version 2 back. Version 3 reverted it, and version 4 failed its check or its hook. The agent then installed version 2 again. Its reports stayed true.

## Cause

`retryApplied` compares only the head's contents with the file's. It ignores the versions between the undone one and the head.

## Fix

One was written, which also compares the versions in between. It came too late for the checks of 0.5, and was left out.

## Test

`agent.TestARevertedVersionDoesNotReturnWhenALaterOneFails` is expected to fail.

## Cost

The appliance has the reverted contents until a newer version succeeds.
