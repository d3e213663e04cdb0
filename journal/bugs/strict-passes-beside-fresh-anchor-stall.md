# `status --strict` passed for a moment after an anchor had stalled

Status: fixed

## Who found it

Independent testing of `status`.

## How it showed

It exited with 0 for 0.2 s after an anchor was paused, and for up to 1.4 s after its syncs hung. With a killed anchor, or a paused or hung node, it never did.

## Cause

`pb.ReviewAnchor` went by the nodes' standing reports. Nothing required an answer that the anchor gave after the status began.

## Fix

When a node tests its links for a status, it also sends each of its anchors a trial (`anchor/trial.go`). An anchor that has not answered that is unknown.
A trial is a claim, which an anchor of any release answers only after a sync. A new record would have done too, but its counter belongs to the log's writer.

A node of release 0.5 makes no trials. So during an upgrade, an anchor is judged by standing reports until one of its nodes has been upgraded. Calling it unknown would have stopped every upgrade at its first machine.

## Test

`scenario.TestStatusNoticesAnAnchorThatHasJustStalled`, for each anchor, paused and with hung syncs.

## Cost

Each status costs every anchor a sync, which it shares with the writes under way.
