# A clock that a node can't correct lets a rollout overwrite a hotfix

Status: open

**Found by:** Review of the fix for [one slightly wrong clock](slow-clock-overwrites-hotfix.md).

**How it showed.** In the simulator, a regional profile began a rollout, clocks went back 20 s, and a hotfix went to another region. That region's run replaced it. It took two wrong clocks of three, or one wrong clock and a peer whose answers took longer than the time from the ID to the hotfix.

**Cause.** A run with no record to go by compares a head's dates with the ID's. A node corrects its clock only by what most clocks show for certain. So an error stays if most clocks share it, or if the node has an earlier release. As much of it stays as the readings took, and a jump forward stays until the next survey. A suspension of over 30 s passes for such a jump, and sets the time back until then. The same errors can make a run refuse a head that has not changed.

**Attempts.** Correcting by more than is certain would let slow answers move a right clock. A margin before the ID would refuse plain use, and none covers most clocks being wrong. A full fix needs an order between the commits of different shards that reads no clock, and the shards keep none.

**Test.** `scenario.TestAClockThatCannotBeCorrectedLetsNoRolloutReplaceAHotfix` is expected to fail.

Known issue: If a change follows the minting of a rollout's ID by less than the error in a node's time, a later run that can't read the first run's record can replace it. A run can also refuse an object that changed as shortly before the ID. One wrong clock is corrected to within the time that it takes to connect to the other nodes, but not if most clocks are wrong, on a node of an earlier release, or in the moment after a jump forward, a start or a suspension. Run a time service on every host, or use one profile for all runs of an ID.
