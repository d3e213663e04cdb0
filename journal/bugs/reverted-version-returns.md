# The agent tries a reverted version again if a later one fails

Status: fixed

## Who found it

Independent testing of [the fix that caused it](failed-change-after-outage-goes-back-two.md).

## How it showed

An outage took version 2 back. Version 3 reverted it, and version 4 failed its check or its hook. The agent then installed version 2 again. Its reports stayed true.

## Cause

`retryApplied` compared only the head's contents with the file's. It ignored the versions between the undone one and the head.

## Fix

That code is gone. The agent [takes no applied version back](../agent-machine.md), and so installs nothing but the head.

## Test

`agent.TestARevertedVersionDoesNotReturnWhenALaterOneFails`

## Cost

If an outage takes a trial back and the next version fails, the appliance stays on its last good version, and reports that.
