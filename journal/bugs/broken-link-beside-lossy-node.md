# A broken link beside a node that loses packets stalls a shard

Status: open

**Found by:** The simulator's check of progress beside a broken link, in one seed of 2,000 (7200048 at 7ba606e8).

**How it showed.** One replica's large packets to a second were dropped, while the third was slow. The first had the longest log, won one election after another with the second's small votes, and committed nothing for over 10 s.
In a scripted scene with 10% loss on the third node, the longest of 30 commits took 0.4 to 9.4 s, in 24 runs. With 40 ms of delay in place of the loss it took under 0.4 s.

**Cause.** Every majority needs either the broken link or the lossy node, since [Raft's messages are not relayed](../partial-partitions.md).

**Attempt.** We forced the scene in 150 seeds, with no bound, and noted each one's longest wait for a commit and a read. The long ones had a second cause.
TCP sends a lost packet again after 200 ms, and the time-outs followed only the quicker peer's usual round trip. So the leader kept stepping down, and connections kept being closed as silent: in one run 27 elections and 60 connections, in 68 s.
Beside a broken link, the time-outs now follow one more peer, and count delays that come in a fifteenth of the samples (`health/judge.go`).

| | Scenes | Median | Over 10 s | Over 30 s | Longest |
|---|--:|--:|--:|--:|--:|
| Before | 128 | 1.7 s | 16 | 5 | 134 s |
| After | 121 | 1.8 s | 9 | 1 | 31 s |

A first form stretched only at the nodes that had heard of the broken link, and not at the one that found it, and left a wait of 49 s. The status waits on the same time-outs, so it names the link later: with that wait counted too, the median rose from 2.4 s to 4.5 s.

What is left is the loss itself. A relayed call crosses the lossy node's links up to six times, a commit and a read take several calls, and each lost packet holds up all that follows it. No choice of leader avoids that node.

**Test.** `scenario.TestABrokenLinkBesideALossyNodeStallsNoCall`, with its bound of 2 s, is expected to fail. The simulator's check was skipped beside a lossy node, and is now made there with a bound of 60 s in place of 10.
`sim.TestProgressBesideABrokenLinkAndALossyNode` forces the scene, and `health.TestBesideABrokenLinkTheMajoritysTripCountsLostPackets` checks the time-outs.
