# After a cut of over 125 s, callers in doubt wait up to 8 s for their verdicts

Status: fixed

**Found by:** Independent testing of 0.6.

**How it showed.** The slowest of eight callers took 8.0, 7.9 and 4.4 s after silent cuts of 135, 160 and 190 s. After 20 and 47 s it took at most 1.4 s. Release 0.5 took under a second.

**Cause.** `link/pace.go` spends 91 of its 100 tries in the first 125 s, [to fit two targets](../pacing-tries.md). Dials were meant to span the later gaps, but TCP doubles the time between its SYNs.

**Fix.** [One bucket](../one-bucket.md) gives one small try in each gap, however long the cut has lasted. The limit of 100 tries in five minutes is gone.

**Test.** `scenario.TestACallerInDoubtSoonNoticesTheEndOfALongCut` allows 2 s, after cuts of 20 s to 17 minutes. `TestAClientThatIsCutOffMakesOneSmallTryInEachGapHoweverOftenItCalls` bounds the tries and their size.
