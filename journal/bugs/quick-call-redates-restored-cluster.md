# A restored cluster on slow disks took new dates, and refused reads meanwhile

Status: fixed

**Found by:** The simulator, while we traced [the refusals after a start](restored-cluster-refuses-some-reads.md).

**How it showed.** With syncs of 1.2 s and no write, a restored cluster that was serving refused reads again within five minutes, with 8 of 60 seeds.

**Cause.** A gap in a node's touch with the control group was excused up to four times the quicker of its last two calls. Those took from 2 to 13 s.
A quick one beside a slow one therefore looked like a break, and every shard then had to log a new date and new keys.

**Fix.** The pace is that of the second slowest of the last five calls. A single slow call still excuses nothing, and a touch with an excused gap still never makes its date final.
None of 200 seeds now has such a refusal.

**Test.** `scenario.TestARestoredClusterKeepsServingWhileItsSyncsVary`.

**Cost.** Two slow calls excuse gaps for up to three calls longer. [The cost of an excused gap](restored-cluster-waits-for-quick-disks.md) is the same.
