# The test of slow anchors counted the disks' chance as a fault

Status: fixed

**Found by** the scenarios, with seed 9.

**How it showed.** `TestNobodyGivesWayWhenAllAreSlow` requires 40 commits in 28 s while every anchor's sync takes about 700 ms. It counted 38. No leader changed, and no node was called slow.

**Cause.** The test was wrong. Each simulated sync takes a random time, and a run has only about 40 in a row, so the count varies by a fifth either way.
A sync of over 1.2 s also makes the nodes dial that anchor again, since they can't tell it from a dead connection. Seed 9 had that twice.

| With seeds 1 to 150 | Fewest commits | Median | Most |
|---|--:|--:|--:|
| As it is | 38 | 49 | 59 |
| A silent anchor gets four times its usual delay | 40 | 49 | 58 |
| A silent anchor gets eight times as long from the start | 42 | 50 | 58 |
| As it is, and every sync takes just 700 ms | 46 | 47 | 52 |

We kept neither change to the product. Both leave the spread as wide, and both would be slower to replace a connection that has really died.

**Fix.** The same load must reach the same rate in one run on steady disks, and over three runs on disks that vary. Each of the four runs must still keep its leaders, and call no node slow.

**Test.** `scenario.TestNobodyGivesWayWhenAllAreSlow`, which passes with `-seed 9`.

**Cost.** The test takes four times as long.

**Later.** That fix made the test looser, so it was [replaced](../quick-ci.md#tests-that-are-strict-again).

One seed in 300 then still failed. A leader kept only two entries under way, so a call often waited a whole slow write for room. While a write takes longer than an election time-out, it now keeps four. The test is unchanged.

| Entries under way while writes are slow | Seeds | Fewest commits | Median | Most |
|---|--:|--:|--:|--:|
| One, which we tried first | 150 | 34 | 42 | 50 |
| Two, as before | 300 | 39 | 49 | 60 |
| Four | 150 | 46 | 56 | 65 |
