# A move that the second release confirmed counts as a copy at the next upgrade

Status: open

**Found by:** Independent testing of the anchors' counter, which caused it.

**How it shows.** The anchors ran this release, went back to the second, and were moved with `confirm-move`. At the next upgrade all called themselves copies, and no node served.

**Cause.** The counter's name holds a hash of its file's identity. The second release knows no counter, so its `confirm-move` leaves the old hash.

**Fix.** None has been tried. The state could record that an earlier release wrote it last, and the witness alone would then decide. The counter stays meanwhile, since the bug that it mends gave wrong answers.

**Test.** `e2e.TestAMoveThatTheSecondReleaseConfirmedIsNoCopy`, which is expected to fail.

Known issue: If anchors have run this release, gone back to the second, and been moved there, they count as copies at the next upgrade, and their nodes may wait. Run `anchor confirm-move` again with this release's command before you start them.
