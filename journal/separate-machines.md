# The tail on separate machines

## The problem

Three nodes of the first release held 20,000 commits/s with p99 under 50 ms, though they saturated at over 60,000. The rebuilt serving path had only run on loopback.
On three machines of 4 cores it saturated at 128,000/s, and had a p99 of 58 to 73 ms at 60,000/s (three runs of 15 s, build `4251256`).
[docs/scale.md](../docs/scale.md) describes the machines. They share their hosts, and one build's p99 varied from 35 to 50 ms within three minutes, so only large differences mean anything.

## Tracing

A throwaway build logged each entry's times at its leader and its followers. Subtracting a follower's own span from the leader's gives the time in the network, without comparing clocks.
These are ms for an entry, from its oldest call's arrival at the shard until it was applied:

| At 60,000/s | Total | Waiting to be proposed | Network | Waiting for the log | Sync | Anchors | The rest |
|---|--:|--:|--:|--:|--:|--:|--:|
| BBR, all | 17.3 | 3.7 | 6.1 | 1.9 | 1.2 | 3.2 | 1.2 |
| BBR, the slowest 1% | 68.3 | 5.9 | **51.5** | 2.1 | 1.2 | 3.5 | 4.0 |
| CUBIC, the slowest 1% | 24.3 | 5.7 | 7.8 | 2.2 | 1.3 | 3.1 | 4.2 |
| Reno, the slowest 1% | 21.4 | 5.6 | 6.3 | 2.7 | 1.3 | 3.5 | 2.0 |

**The cause was BBR**, these systems' default. `ss` showed a Raft connection with 380 KB queued, paced at 770 Mbit/s. BBR also cuts its window to four packets for 200 ms when it measures the round trip.
A connection with a round trip of up to 20 ms now leaves BBR for CUBIC, or for Reno, which Linux allows to every process. Any other choice of the system's stays.
By itself that took p99 from 58-73 to 42-46 ms, in runs of 15 s. No check could have found it: on loopback the two don't differ, and the simulator has no TCP.

What remains of the servers' slowest 1% is spread over all stages. It gathers on whichever node's host takes a tenth or more of its processor time, and during that node's checkpoints.
The load's machines add to it in the same way. One that lost a third of its time had a p99 of 361 ms, beside 54 and 49 for the other two.

## What else was tried

| Change | Result | Kept |
|---|---|---|
| A busy client gathers for an eighth of a call's time, up to 4 ms, in place of 1 ms | 12 nodes at 175,000/s, with a fixed 4 ms: p50 35 to 27 ms, p99 149 to 105, and 15% less time in the nodes' kernels | Yes |
| Twice as many threads as cores | p99 42 and 42 ms | No |
| Four entries in flight, not two | p50 22.0 against 22.9 and 19.6 | No |
| Fixed rounds of 2 ms at 60,000/s | p99 37 against 50 and 35. Later, in turns: 49, 66, 54 against 177, 63, 50. It costs a tenth more processor time, and the machines' noise was as large. | No |

## 48 nodes

With 12 anchors they carried 700,000/s for a minute, and answered every call. But no rate had a p99 under 50 ms.

- **One machine in 48 is 2% of the commits.** In each traced run a node lost a quarter of its processor time or more to its host. Its entries had a p99 of 78 to 192 ms, where most nodes' had 25 to 45.
  It was not slow enough to give up its shard, and a neighbour that leads two is worse off.
- **An anchor's load follows its nodes' rounds, not their commits.** It was as busy at a quarter of the rate. [Rounds in the anchor](pacing-small-nodes.md#anchors) took a third off its tail.
- At 700,000/s one node gave its shard up, and its successor could not carry two. That is the p99 of 1.1 s. Before it, single seconds had 84 to 207 ms.

Giving way also spread, at first. On seven one-core nodes that were two thirds busy, six called themselves slow within 25 s of the clients' arrival, at two to three times their peers' delay.
The leaders piled up on the rest, and p99 without faults was 182 ms. With a margin that grows with the peers' own delay it was 77.

## The drill on 101 machines

| Run | Build | p99 without faults, ms | The storm, s | Outcome |
|---|---|--:|--:|---|
| 1 | `4814148` | 182 | 2.5 | Failed: the audit had read 82% after its 3 minutes |
| 2 | `c0ac6df`, with the next paragraph's change | 77 | 1.9 | Passed |
| 3: only the storm, in 100 s | `4f49b64` | 144; 66 to 87 in its last 40 s | 2.3 | Passed |

The audit had read all 6,000 chains at once. For the second run it read one for each 32 appliances, and the same amount of history took about a minute. The full load is back, now that [nodes drop reads that were given up](bugs/given-up-reads-are-still-served.md).
Run 1 capped the slow disk at 40 operations a second, and delayed packets by 100 ms. Run 2 had 20 and 200 ms, since the wider margin might have passed the milder faults over.
The replacement was up 44 s after it was asked for, and had copied its shards 49 s later. So the timetable leaves it 3 minutes, and the last condition waits 5 more.

## The published runs

The runs at 60,000/s are of three builds: `4814148` with a contents retention (62, 96, 84 ms), one soon after it under tracing (54), and `c0ac6df` (222, 92, 44; then 66 and 49 without the starved load machine).
In a tenth run the farm took a node back: p99 was 86 ms, and the slowest call 0.99 s. The other curves are of `c0ac6df`, except that two runs of 12 nodes (61 and 56 ms) have the anchors' rounds. The 50 million records are of `4814148`.

**Not solved: a pause under a heavy load.** At 60,000/s, a node that was paused for 3 s was behind the start of a leader's log when it woke. That is about 70 MB of a shard's entries, and a leader of three shards keeps a third of 96 MiB.
Calls then waited up to 8 s. We did not trace why they waited so long. Only at 20,000/s did the power cut also drop unsynced writes.

## The second run on 101 machines, step by step

It had 6,000 appliances at 2,000 commits/s, seven nodes and three anchors, all of one core. The checker found no violation in 1,667,620 versions.

| Step | Those hit | Everyone else: p99, and the worst |
|---|---|---|
| No fault, 80 s | | **77 ms**, 0.3 s; p50 22 ms |
| 1,200 appliances are cut off in doubt for 2 minutes, and their connections stay dead | A verdict **1.9 s** after the heal, at p99 | 386 ms, 0.9 s |
| Their machines are partitioned for 40 s | 6.2 s after the heal was asked for | 253 ms, 0.8 s |
| A rotation | No closure | 93 ms, 0.2 s |
| An emergency rotation | 174 closures | 110 ms, 0.2 s |
| 120 appliances lose their intent | They know what committed in 451 ms, at p99 | 83 ms, 0.2 s |
| 120 others go back to disks that are 3 minutes old | 593 ms | 134 ms, 0.3 s |
| 12 are cloned | | 64 ms, 0.2 s |
| A node and an anchor go back to such disks | Healthy 12 s later | 115 ms, 0.6 s |
| Every replica of one shard goes back | It refuses for all 25 s. Its callers have their verdicts 4.3 s after the good disks return. | 9.9 s, 12 s: another shard had two replicas there |
| A node loses power for 3 s | Healthy 5 s after the cut | 339 ms, 1.7 s |
| A node's disk is capped at 20 operations a second | The status names it | 175 ms, 0.3 s, from 3 s on |
| A node's packets are delayed by 200 ms | The status names it | 226 ms, 1.0 s, from 3 s on |
| A node is destroyed | Its replacement is healthy 49 s after its start | 739 ms, 1.8 s |
