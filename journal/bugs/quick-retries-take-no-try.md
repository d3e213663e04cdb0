# A near client with the full depth retries a refused call more often than its cluster has stated

Status: open

**Found by:** [the simulator's check of the policy](../policy-in-the-simulator.md).

**How it showed.** While no majority was up, 200 near clients sent about one and a half times what the cluster had stated, in 4 of 36 seeds. All were served afterwards.

**Cause.** With the full depth, a call's retries within 400 ms of a paid one are free (`tries.retry` in `client/link`). That holds in every gap, and not only in the first.

**Tried.** Letting only a call's first six retries share a try kept all 36 seeds within the bound. But `TestRequestsThatWaitedThroughAnOutageAreNotClosed`, whose keys rotate every 2 s, then failed in five seeds of six.

**Test.** `scenario.TestANearFleetPaysForEachRetryOfARefusedCall` is expected to fail.
