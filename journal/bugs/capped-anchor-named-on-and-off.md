# The status was late to name an anchor with few fsyncs a second

Status: fixed

**Found by** putting back a check that had been dropped from `TestCallersDoNotSeeASlowAnchor`.

**How it showed.** With seed 9 of 12, an anchor that is capped at 40 fsyncs a second was not named after 4 s. It was named 1.5 s later, and ten seconds after that was missing again for two.

**Cause.** Each node soon makes the anchor a spare, and then writes to it about ten times a second. Three nodes so stay under the cap,
and only writes that collide are slow. The anchor was named while 6 of its last 30 samples were slow, and their number hovers about that.

**Fix.** An anchor that has been named stays so while 2 of 30 are slow, and for 32 election time-outs more (`health/anchors.go`). With 3 of 30, it still went missing once in 80 simulated minutes.

It takes 6 to be named at first, and 10 of 80 seeds had not reached that after 4 s. Fewer would name a healthy anchor for one stall of half a second.
So an anchor that has had one slow interval, and is not named, is no spare for two election time-outs (`anchor/spares.go`). Under its full load it is either slow again, or cleared.

**Test.** `scenario.TestAnAnchorWithFewFsyncsASecondIsAlwaysNamedWithinFourSeconds`, `TestAnAnchorWithFewFsyncsASecondStaysNamed` and `TestAnAnchorThatStallsOnceIsNotNamed`.
That case of `TestCallersDoNotSeeASlowAnchor` passed with seeds 1 to 300.

**Cost.** An anchor that has recovered is named for about 10 s longer. A spare gets every write for 0.6 s after a slow one, and no commit waits for those.
