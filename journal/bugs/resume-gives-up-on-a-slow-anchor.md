# `resume` failed while an anchor was still filling itself

Status: fixed

## Who found it

`e2e.TestAClusterThatIsPutBackFromCopiesRefuses`, on a loaded machine.

## How it showed

`resume --confirm` exited with 1 after 1.5 s, and told the admin to check the anchors' links. The last anchor was warm 0.3 s later.

## Cause

The node that passes the word on waits three election time-outs, so that its answer comes in time. The command took that answer as final, whatever its own `--timeout`.
`node add` had the same mistake: it gave a new set of anchors 5 s.

## Fix

`resume` asks for the anchors' states until each that has the word is warm, or its own time is up. `node add` waits for as long as the set needs an anchor that is filling itself.
The other fixed waits of the commands were read. They limit one attempt of several, or come from `--timeout`, but for the 30 s in which `up` expects its own processes to start.
That reading missed [the node's limit on passing the word on](resume-gives-up-on-slow-syncs.md), which is open.

## Test

`deploy.TestResumeWaitsForASlowAnchorUntilItsTimeIsUp` and `TestNodeAddWaitsForANewSetThatFillsSlowly`.

## Cost

If the anchors can't reach each other, both commands fail only at their time-out.
