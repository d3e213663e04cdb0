# A shard whose majority needs a far node keeps no leader

Status: fixed

**Found by:** The simulator, seed 710170 at the commit `dd50631`.

**How it showed.** One node of four was dead for good, and every quorum needed another that lost 10% of its packets. Leaders kept stepping down, for over 100 terms. No verdict was wrong.
With the default settings, one dead node and one with 700 ms more delay gave 6 to 8 elections and no commit in 30 s.

**Cause.** A node stretches its time-outs to the round trip to its peers. It took the trip to the nearer half of all its live peers, whatever groups they were in.
A near node that had no vote in the shard so hid the far one whose vote was needed. With three nodes the two figures are the same, and the tests of slow links had three.

**Fix.** The trip is that to a majority of each of the node's groups, and the longest counts (`health/judge.go`). A group that is changing counts both as it was and as it will be.
With this change alone, the seed passes at that commit.

**Test.** `scenario.TestAShardWaitsForTheFarNodeThatItsMajorityNeeds`.

**Cost.** A node has one time-out. While one of its groups needs a far node, its other groups also take longer to miss a dead leader.
Lost packets can still cause an election now and then: with 10% loss, 11 of 24 runs had one to five in 30 s, and each of those made over 150 commits.
