# A clock that a node can't correct lets a rollout overwrite a hotfix

Status: fixed

**Found by:** Review of the fix for [one slightly wrong clock](slow-clock-overwrites-hotfix.md).

**How it showed.** In the simulator, a regional profile began a rollout, clocks went back 20 s, and a hotfix went to another region. That region's run replaced it. It took two wrong clocks of three, or one wrong clock and a peer whose answers took longer than the time from the ID to the hotfix.

**Cause.** A run with no record to go by compares a head's dates with the ID's. A node corrects its clock only by what most clocks show for certain. So an error stays if most clocks share it, or if the node has an earlier release. As much of it stays as the readings took, and a jump forward stays until the next survey. A suspension of over 30 s passes for such a jump, and sets the time back until then. The same errors can make a run refuse a head that has not changed.

**Attempts.** Correcting by more than is certain would let slow answers move a right clock. A margin before the ID would refuse plain use, and none covers most clocks being wrong. A full fix needs an order between the commits of different shards that reads no clock, and the shards keep none.

**Fix.** A rollout is now [one stored plan](../rollout-plan.md), and a profile that can't read it is refused. No run compares dates.

**Test.** `TestNoPlanReplacesALaterVersionWhateverTheClocksSay`, in `scenario` and in `e2e`, and `scenario.TestAnIDHasOnePlanInTheWholeCluster`.
