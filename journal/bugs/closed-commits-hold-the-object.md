# Commits that are closed again and again hold up an object's other writers

Status: fixed

**Found by:** Independent testing of the fixes to turns. No release has it: it came with the fix of [distant-compare-and-commit-starves](distant-compare-and-commit-starves.md).

**How it shows.** Eight standbys called `Commit` with `Head{}` every 100 ms. The owner's median `Put` took 3.1 to 3.8 s, against 4 to 19 ms on the second release. Eight loops of `Head` and `Commit` with a back-off of 50 to 100 ms made 45 to 65 commits in 8 s, against 228 to 1,373.

**Cause.** A caller gets a turn after its second closure in a row, and the object is held while it sleeps, even if it can never win.

**Fix.** The client asks for a turn only if its caller has taken up the head that the last closure named, and has spent at most a round trip and 5 ms between its calls. An `Open` asks only if the last session committed at once.
A caller that has ignored that head, or has slept through a brief turn, also declines the brief turn. Eight of those would otherwise cost a line 400 ms a round, and keep it from ever ending.

We considered a turn for a loop that backs off, after many losses. In a large crowd every loop loses that often, so the object would again stand idle through each one's sleep.

**Test.** `scenario.TestCommitsThatAreAlwaysClosedDoNotHoldUpTheOwner` and `scenario.TestCallersThatCannotUseATurnTakeNone`. On real processes the owner's median `Put` now takes 6 to 7 ms, and the eight loops make about 690 commits.

**Cost.** A distant loop that pauses for longer than its round trip can lose every race against a busy near writer, as in the second release. `Update` gets a turn whatever its function takes.
