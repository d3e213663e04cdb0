# The test of a slow follower compared two noisy runs

Status: fixed

**Found by** a review of the tests, with seed 5. Later it failed with seed 1 too, after a change to the stores gave every seed another run.

**How it showed.** `TestLeaderDoesNotWaitForADeadOrReallySlowFollower` requires nine tenths as many commits beside a slow follower
as beside a dead one. It counted 869 against 1,000, with no gap in the commits.

**Cause.** The test was wrong. Each simulated sync takes a random time, and the two runs draw different ones.
With seeds 1 to 6, the run with the dead follower alone made 918 to 972 commits. The run with the slow one made from 3% fewer to 10% more.
So chance used up the whole margin, and the slow follower cost nothing on average.

**Fix.** In this test every sync takes just its usual time (`machine.Disk.Steady`). The limits, the load and the seed are as they were.
The change was checked independently:

| Product | Seeds | Beside a dead follower | Beside a slow one | Longest gap beside it |
|---|---|---|---|---|
| As it is | 1 to 9 | 1,003 to 1,035 | 1,021 to 1,025 | 61 ms |
| With the break "a leader waits for a slow follower without limit" | 1 to 3 | 1,003 to 1,035 | 49 to 861 | 0.46 s or more |

The broken product fails both limits with each seed.

**Not covered.** The test begins to count 1.5 s after the trouble. Before that, the leader may spend its credit on waiting, and this test does not bound that wait.

**Cost.** None, since the product did not change.
