# A restored cluster on very slow disks refuses some reads

Status: open

**Found by:** An independent check of the tests, in the simulator.

**How it showed.** With syncs of 1.2 s, a read a minute after the start was refused for 10 s, with 7 of 20 seeds. Syncs of 0.2 and 0.5 s passed with all 20.

**Cause.** Not traced. It is what remains of [the wait for quick disks](restored-cluster-waits-for-quick-disks.md).

**Attempts.** None beyond that fix.

**Test.** `scenario.TestARestoredClusterServesEveryReadOnVerySlowDisks` is expected to fail.

Known issue: Until its first write, a restored cluster whose syncs take over a second refuses reads now and then, and says that it is taking its date. Nothing is lost. Make a write.
