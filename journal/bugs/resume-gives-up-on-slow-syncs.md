# `resume --confirm` gives up if the anchors' syncs take over a second

Status: fixed

## Who found it

Independent testing of [an earlier fix](resume-gives-up-on-a-slow-anchor.md).

## How it showed

With syncs of 1.5 s, `resume --confirm --timeout 60s` exited with 1 after about a second, in two runs of two. With 0.7 s it succeeded.

## Cause

The node gives each anchor three time-outs to record the word, whatever the command's own time-out. The command takes that failure as final.

## Fix

The call carries the command's time-out, and the node gives the anchors that long to store the word.

## Test

`scenario.TestTheWordReachesAnchorsWithSlowDisks`.

## Cost

None.
