# A move that the second release confirmed counted as a copy at the next upgrade

Status: fixed

**Found by:** Independent testing of the anchors' counter, which caused it.

**How it showed.** The anchors ran this release, went back to the second, and were moved with `confirm-move`. At the next upgrade all called themselves copies, and no node served.

**Cause.** The counter's name holds a hash of its file's identity. The second release knows no counter, so its `confirm-move` leaves the old hash.

**Fix.** The witness says whether a release with a counter made it. The second release makes each witness afresh, so it drops that mark. Beside a valid witness without the mark, the counter may be another file, or missing. It may still not be ahead of the state.
The anchor then resets the counter, and durably replaces the witness before it serves. That one rename ends the excuse, and invalidates every copy that has it.

The first idea was a mark in the state, with the witness alone deciding. On a full disk the old witness would have stayed valid, so a copy from before the upgrade would have passed when put back in place.
The first upgrade had that very gap, since such a copy has no counter at all. The fix closes it too.

**Test.** `e2e.TestAMoveThatTheSecondReleaseConfirmedIsNoCopy`, `anchor.TestOnlyTheWitnessOfAnEarlierReleaseExcusesAMovedCounter` and `anchor.TestAnAnchorAnswersNothingUnderTheWitnessOfAnEarlierRelease`.

**Cost.** On a full disk, an anchor refuses its first start after the second release, and says that it needs a few KiB.
