# `status --strict` passes for a moment after an anchor has stalled

Status: open

## Who found it

Independent testing of `status`.

## How it showed

It exited with 0 for 0.2 s after an anchor was paused, and for up to 1.4 s after its syncs hung. With a killed anchor, or a paused or hung node, it never did.

## Cause

By reading, `pb.ReviewAnchor` goes by the nodes' standing reports. Nothing requires an answer that the anchor gave after the status began.

## Fix

None has been tried.

## Test

`scenario.TestStatusNoticesAnAnchorThatHasJustStalled` is expected to fail.

## Cost

None.
