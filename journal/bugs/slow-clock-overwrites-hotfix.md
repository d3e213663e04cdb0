# A node's slightly wrong clock lets a rollout overwrite a hotfix

Status: open

**Found by:** Independent testing of the fixes to rollouts.

**How it showed.** A regional profile ran a rollout under `us/`. One node's clock went back 20 s, and twelve hotfixes went to `eu/`. Another profile ran the ID under `eu/`, replaced all twelve, and exited 0.

**Cause.** A run with no record to go by replaces a head whose receipt and ID are both dated before the rollout's ID. Both dates can come from one node, which keeps its own clock while that is within 30 s of the others.

**Attempts.** Refusing every head from the 30 s before the ID would refuse plain use with right clocks. A node can correct such a clock by as much as most clocks are certainly ahead or behind. That passed this test, but has yet to be run under the simulator's random faults, so it is not in.

**Test.** `scenario.TestASlightlySlowClockLetsNoRolloutReplaceAHotfix` is expected to fail.

Known issue: If a node's clock is up to 30 s off, and a change follows the minting of a rollout's ID within that time, a later run that can't read the first run's record can replace it. Run a time service on every host, or use one profile for all runs of an ID.
