# The status may be late to name an anchor with few fsyncs a second

Status: open

**Found by** putting back a check that had been dropped from `TestCallersDoNotSeeASlowAnchor`.

**How it showed.** With seed 9 of 12, an anchor that is capped at 40 fsyncs a second was not named after 4 s. It was named 1.5 s later, and ten seconds after that was missing again for two.

**Cause.** Each node soon makes the anchor a spare, and then writes to it about ten times a second. Three nodes so stay under the cap,
and only writes that collide are slow. The anchor was named while 6 of its last 30 samples were slow, and their number hovers about that.

**Fix.** An anchor that has been named stays so while 2 of 30 are slow, and for 32 election time-outs more (`health/anchors.go`). With 3 of 30, it still went missing once in 80 simulated minutes.

It still takes 6 to be named at first, and 10 of 80 seeds had not reached that after 4 s. We left that, since fewer would name a healthy anchor for one stall of half a second.

**Test.** `scenario.TestAnAnchorWithFewFsyncsASecondStaysNamed` shows the fix. `TestAnAnchorWithFewFsyncsASecondIsAlwaysNamedWithinFourSeconds` searches the seeds, and is expected to fail.
`TestCallersDoNotSeeASlowAnchor` has the same limit, so it fails with some seeds.

**Cost.** An anchor that has recovered is named for about 10 s longer.

Known issue: If an anchor's disk is capped at a few dozen fsyncs a second, `status` may name it as slow some seconds late. Commits are not held up.
