# A node's slightly wrong clock let a rollout overwrite a hotfix

Status: fixed

**Found by:** Independent testing of the fixes to rollouts.

**How it showed.** A regional profile ran a rollout under `us/`. One node's clock went back 20 s, and twelve hotfixes went to `eu/`. Another profile ran the ID under `eu/`, replaced all twelve, and exited 0.

**Cause.** A run with no record to go by replaces a head whose receipt and ID are both dated before the rollout's ID. Both dates can come from one node, which kept its own clock while that was within 30 s of the others.

**Fix.** A node corrects such a clock by as much as most clocks are certainly ahead of it or behind it. A reading counts for 30 s, and allows for its whole round trip and for a suspension of the machine. A jump or a correction of over 50 ms brings the next survey forward. An answer that comes over 30 s late no longer outvotes a right clock, either.

**Attempts.** Refusing every head from the 30 s before the ID would refuse plain use with right clocks. Always taking the median would let slow answers move a right clock.

**What remains.** [An error that the readings don't show](uncorrected-clock-overwrites-hotfix.md).

**Test.** `scenario.TestASlightlySlowClockLetsNoRolloutReplaceAHotfix`, `scenario.TestOneSlightlyWrongClockIsCorrected` and `clock.TestNoDelayMovesARightClock`. On real processes, the case above now exits 1 and keeps all twelve.

**Cost.** Reading the time takes 247 ns instead of 140. A node whose clock is over 50 ms off opens up to four connections, or asks its anchors too, every two election time-outs. If most clocks are slightly off the same way, a node with a right clock follows them.
