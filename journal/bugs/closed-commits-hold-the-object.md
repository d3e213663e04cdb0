# Commits that are closed again and again hold up an object's other writers

Status: open

**Found by:** Independent testing of the fixes to turns. No release has it: it came with the fix of [distant-compare-and-commit-starves](distant-compare-and-commit-starves.md).

**How it shows.** Eight standbys called `Commit` with `Head{}` every 100 ms. The owner's median `Put` took 3.1 to 3.8 s, against 4 to 19 ms on the second release. Eight loops of `Head` and `Commit` with a back-off of 50 to 100 ms made 45 to 65 commits in 8 s, against 228 to 1,373.

**Cause.** A caller gets a turn after its second closure in a row, and the object is held while it sleeps, even if it can never win.

**Fix.** None has been tried.

**Test.** `scenario.TestCommitsThatAreAlwaysClosedDoNotHoldUpTheOwner`, which is expected to fail.

Known issue: Several Go clients that repeat a closed `Commit` about every 100 ms or less can delay the object's other writers by seconds. The second release did not. No verdict is wrong. Use `Update`, or read the head and commit only if that can succeed, or wait 300 ms between tries.
