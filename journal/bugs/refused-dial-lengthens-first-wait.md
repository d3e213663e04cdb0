# A refused dial made a new client wait over a second for a node that hangs

Status: fixed

## Who found it

The simulator, in 8 of 500 seeds of `TestAMoveThatStallsCostsNoRedundancy`. The paused node was then taken out of that test's profile, and a review of the tests had it put back.

## How it showed

One node was down and another was paused. A new client with a time-out of one second failed, though its shard served.

## Cause

A new client waits only 0.4 s for its first dial, or 0.85 s once that has reached a machine. It counted rounds of dials, so a dial that was refused at once used that short wait up. The next got up to 1.1 s.

## Fix

The short wait applies until some dial has really taken until the next round.
We first blamed the 0.85 s, and cut it to 0.6 s. The same seeds failed, since a dial to a simulated process that is paused never counts as having reached it. That change was undone.

## Test

`link.TestARefusedDialDoesNotLengthenTheFirstWait`, and that story with the paused node in its profile.

## Cost

Such a client may start one more dial.
