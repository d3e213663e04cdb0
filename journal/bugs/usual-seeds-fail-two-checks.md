# Two of the simulator's own checks failed only in its full run of seeds

Status: fixed

## Who found it

A review of the tests, with the 360 seeds that CI runs. Runs of 40 or 200 seeds had passed.

## How it showed

In seed 275 an archive disagreed with its store. And no seed reached the event "a replaced anchor forgets".

## Cause

An archive does not follow the clients' growth. The checker left that out of the archive's rows, but not out of the store's. Nothing else differed.

Since anchors no longer serve under the rule of level 1, that event needs a replaced anchor to get back the very disk that `init` wrote. The seeds had reached it by luck.

## Fix

The checker leaves the growth out of both sides. The seeds must strike a replaced anchor's disk in any way, and a test of its own sets the rare scene in every run.

## Test

`sim.TestSeeds` and `TestAReplacedAnchorAndANodeGoBackToTheirFirstDisks`, which passes on 40 seeds.

## Cost

None.
