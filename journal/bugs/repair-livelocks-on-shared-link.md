# A wiped node made no headway with its repair over a slow link

Status: fixed

## Who found it

Independent testing of the core, on links with a limited rate.

## How it showed

A wiped node had 12 shards to copy, 25 MiB in all, over a sound link of 10 Mbit/s. After 105 s all 12 were at "0 MiB so far", and the link had carried 124 MiB.

## Cause

A copy was given up if one frame, of 1 MiB or more, took over 3 s. All of a node's replicas copy at once, so each had too small a share of the link. They threw their half frames away, and began again together.

## Fix

`transport.Watch` starts its time-out again for each part of a long frame that is read or written. It is the one watchdog of repairs, new replicas, backups and seeds, at both ends, so all of them have the fix.
The source sees its writes go in pieces of 256 KiB, so it still ends a copy that moves less than that in 12 s.

## Test

`scenario.TestWipedNodeRepairsItselfOverAThinLink`. The simulator's connections can now have a limited rate.

## Cost

One look at the clock for each such part, which was not measured. The case above took 23 s in one run, and the link carried 26 MiB.
