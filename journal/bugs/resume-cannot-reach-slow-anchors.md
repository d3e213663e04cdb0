# `resume --confirm` gives up on anchors whose syncs take over a second

Status: open

## Who found it

Independent testing of the operator's tools.

## How it showed

With anchors whose syncs took 1.5 s, `resume --confirm --timeout 60s` exited with 1 after about a second. In the run where the disks stayed slow, no shard had a leader 25 s later. With syncs of 0.7 s it succeeded.

## Cause

The node that passes the word on gives each anchor three election time-outs to store it (`resume/survey.go`), and the command takes that failure as final. [An earlier fix](resume-gives-up-on-a-slow-anchor.md) covers only the wait that follows, while the anchors fill themselves.

## Fix

Not tried, for lack of time. The command can't simply repeat its call, since the token changes once some of the anchors are warm. The node would have to wait for as long as its caller does.

## Test

`scenario.TestResumeWaitsForAnchorsThatAreSlowToTakeTheWord` is expected to fail.

## Cost

None yet.
