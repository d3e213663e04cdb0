# A broken link beside a node that loses packets stalls a shard

Status: open

**Found by:** The simulator's check of progress beside a broken link, in one seed of 2,000 (7200048 at 7ba606e8).

**How it showed.** One replica's large packets to a second were dropped, while the third was slow. The first had the longest log, won one election after another with the second's small votes, and committed nothing for over 10 s.
In a scripted scene with 10% loss on the third node, the longest of 30 commits took 0.4 to 9.4 s, in 24 runs. With 40 ms of delay in place of the loss it took under 0.4 s.

**Cause.** Every majority needs either the broken link or the lossy node, since [Raft's messages are not relayed](../partial-partitions.md).

**Attempt.** None. The simulator's check is skipped while a machine goes on losing packets.
With that scene forced, one of about 45 runs had no answer within 30 s, so a longer bound can't replace the skip.

**Test.** `scenario.TestABrokenLinkBesideALossyNodeStallsNoCall` is expected to fail.
