# A restored cluster on very slow disks refuses reads for over a minute after its start

Status: fixed

**Found by:** An independent check of the tests, in the simulator.

**How it showed.** With syncs of 1.2 s, a read a minute after the start was refused for 10 s, with 7 of 20 seeds. Syncs of 0.2 and 0.5 s passed with all 20.

**Cause.** The cluster has not finished starting. With 200 seeds, its first read was answered after 59 to 86 s. The control group first answers after about 40 s.
Five entries of about 6 s then follow one another: a call that shows the node's touch, the date, its keys, and those keys and that date in each shard.
Each node may also propose a later date than the one before it. Refusals after the first read had [another cause](quick-call-redates-restored-cluster.md), which is fixed.

**Attempts.** We proposed the date 2 s after the first answer, let only the first proposal take effect, and had the other nodes accept it.
The first read then came after 56 to 86 s, and later than 70 s with 19 of 60 seeds. That was not worth a change to the rules for dates, so we left it out.
Serving reads under the old date would skip those entries, but would give up the rule that each start takes a new date.

**Fix.** A restored cluster takes its date [once](../ending-a-cluster.md), and the repeated dating is deleted. Its first start still takes about 50 syncs, one after another. Later starts take no date, and no read is refused once one has been served.

**Test.** `scenario.TestARestoredClusterServesOnSlowDisks` asserts that, with syncs of up to 1.2 s. It passed with each of 40 seeds.
