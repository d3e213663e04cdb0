# The test of quotas assumed that a shard keeps its leader

Status: fixed

**Found by** CI, once.

**How it showed.** In `e2e.TestAdminLimitsWhatAnApplianceStores`, a commit that should have been over its growth limit committed.

**Cause.** The test was wrong. A leader counts growth in its memory, so a node that leads for the first time counts from zero, as docs/storage.md says.
On a busy host the leadership of three nodes moves. Of 24 copies of the test on two cores, the leader changed in 3, and just those failed.
With the leader paused before that commit, 3 of 3 failed.

Our first guess was that a node had yet to hear of the quota. But `quota` waits for every node that answers, and the limit on live bytes, which was set with it, had already refused a commit.

**Fix.** The test keeps its three nodes for the limit on live bytes. `TestAdminLimitsHowFastAnApplianceGrows` checks growth on one node.
It no longer needs a second commit to fit, since a request that is sent again counts again. `scenario.TestClientOverItsGrowthLimitStillLearnsEveryVerdict` checks the exact count, on three nodes.

**Cost.** None, since the product did not change.

**Later.** That fix made the test looser, so it was [replaced](../quick-ci.md#tests-that-are-strict-again).
