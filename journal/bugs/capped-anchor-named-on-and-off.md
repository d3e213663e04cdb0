# The status names an anchor with few fsyncs a second only on and off

Status: open

**Found by** putting back a check that had been dropped from `TestCallersDoNotSeeASlowAnchor`.

Known issue: If an anchor's disk is capped at a few dozen fsyncs a second, `status` may name it as slow some seconds late, and then only on and off. Commits are not held up. Look at the status more than once.

**How it showed.** With seed 9 of 12, an anchor that is capped at 40 fsyncs a second was not named after 4 s. It was named 1.5 s later, and ten seconds after that was missing again for two.

**Cause.** This is from reading the code. Each node soon makes the anchor a spare, and then writes to it about ten times a second. Three nodes so stay under the cap,
and only writes that collide are slow. The anchor is named while 6 of its last 30 samples are slow, and their number hovers about that.

**Fix.** None was tried, for lack of time. An anchor that has been named could stay so until a whole window is quick.

**Test.** `TestAnAnchorWithFewFsyncsASecondStaysNamed` in `internal/testing/scenario` is expected to fail. It looks for ten simulated minutes, and needed at most 11 s with seeds 1 to 10.
`TestCallersDoNotSeeASlowAnchor` looks once, so it fails with some seeds until this is fixed.

**Cost.** None.
