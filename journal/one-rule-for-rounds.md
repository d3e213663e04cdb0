# One rule for rounds

**A stage begins a batch at once, unless it would gain too little, or the processors can't afford it.** The code is `host/pace.go`, and [node.md](../docs/internals/node.md#batching) has the constants.

## The problem

On separate machines a commit [took 24 ms at 20,000/s](where-the-time-goes.md), where the network and the disks need 6.3, while half of the nodes' cores were idle. Five rules set the rounds:

| Rule | What was wrong with it |
|---|---|
| [By a node's rate](pacing.md) | It knew nothing of the node's size. |
| [By a write's time](pacing-small-nodes.md) | It took a round trip of 2 ms, or a slow sync, for a shortage of processors. A node then synced 185 times a second at any rate. |
| [In step](many-nodes.md), on a crowded machine | It was a mode of its own. |
| [By distance](one-round-trip.md) | Only between sites could more than two entries, or two records, be under way. Elsewhere a call waited for a third of a round trip, twice. |
| [In the anchors](pacing-small-nodes.md#anchors) | An anchor that waits saves syncs, but none of the packets that are most of its work. |

## Making it show on one machine

`benchmarks/machines.sh` gives each process a network namespace, with 2 ms between any two, and can stop one at a time in bursts. A trial build logged each stage. These are single runs of 4 or 5 s on a quiet machine,
with four nodes of 4 cores, five anchors and 12,000 clients over TLS. Each cell is p50 / p99 in ms, and the stages are those of the median node.

| | Least | 200/s, before | After | 20,000/s, before | After, with no round |
|---|--:|--:|--:|--:|--:|
| **A caller's time** | 5.8 | 9.2 / 14 | 7.9 / 12 | 15.2 / 28 | 11.8 / 72 |
| Read, and waiting to be proposed | 0 | 0.1 / 4 | 0.1 / 0 | 2.2 / 8 | 0.5 / 1 |
| Proposed, until applied | 3.8 | 6.1 / 8 | 4.6 / 7 | 7.9 / 13 | 6.7 / 13 |
| Of that, waiting for the log | 0 | 0 / 1 | 0 / 0 | 0.6 / 3 | 0.4 / 2 |
| The node's sync | 0.4 | 0.5 / 1 | 0.4 / 1 | 0.7 / 2 | 0.6 / 2 |
| To the anchors and back, with their sync | 2.4 | 3.0 / 5 | 2.9 / 6 | 3.7 / 9 | 4.2 / 10 |
| A shard's entries a second | | 50 | 50 | 245 | 1,090 |
| Server CPU for a commit, µs | | 5,700 | 5,600 | 182 | 324 |

The least is five hops of 1 ms, and two syncs of 0.4: to the leader, a follower, its anchors, the leader and the client. Without relays there are six hops.
The callers' p99 of 72 ms lay outside the nodes. It was 22 to 82 ms in eight runs whose stages hardly differed, and at 60,000/s both builds fell behind, the new one with half of its cores idle. We took that for the emulated link, whose three threads slept between packets. They now spin, and [the tail is still there](#on-one-machine-in-turns).

## The options

| The round follows | Outcome |
|---|---|
| Nothing: each stage goes when it is free | Enough below about half of the processors. [At the peak](pacing.md) it costs 6 to 15% of the CPU, and a crowded machine falls behind. |
| The machine's idle time | Not built. Work that gives way to the node, as other containers' may, would keep its rounds at their longest. |
| The process's processor time | Not built. On the borrowed machines it was 0.8 cores of 4 while 1.6 were idle, and 1.5 at saturation. |
| **That, and the time that its threads wait for a core** | Chosen. By that measure the same nodes had 2.3, 1.8 and 0.1 cores to spare, where 1.6, 1.4 and 0.4 were idle. |

| The number under way follows | Outcome |
|---|---|
| A fixed window | Its batches leave together and return together, so the next call waits a whole trip. |
| An eighth of the average trip | Not built. A stall would leave long rounds behind it. |
| **An eighth of the age of the oldest batch** | Chosen. It has no state, and the number under way grows only with the logarithm of a stall. |

**Our first form was 3 ms over the idle cores.** On loopback at 20,000/s that gave rounds of 2 ms and a p50 of 5.1 ms, beside 4.9 before and 4.0 with no round. So only the last core counts now.
With no round and no least spacing, a shard made 2,200 entries a second at 382 µs a commit. A quarter of a trip in place of an eighth made 1,500 at 346 µs, with the same p50.
But that would have added over 1 ms between sites, so the spacing stayed an eighth, and got a floor of 0.7 ms.

## On one machine, in turns

`196d528e` and `d312e302` differ only by this work, and both have datagrams. They took three turns on a quiet machine, with runs of 4 to 6 s. No answer was wrong.
The host held the earlier build's first and third turns back by 18 and 43 core-seconds, and the others by at most 4, so compare the second figures above all.

| Load | Before: p50; p99 in ms; server CPU | After |
|---|---|---|
| A fleet of 60,000 at 130,000/s, on 12 cores | 91, 28, 241; 188, 122, 388; 70 to 74 µs | 24, 23, 74; 134, 70, 190; 70 to 73 µs |
| 12,000 clients at 20,000/s, on those | 5.9, 5.3, 5.9; 10.2, 9.0, 10.7; 290 to 298 µs | **4.3, 4.3, 4.4; 7.3, 7.2, 7.4;** 338 to 350 µs |
| 24 nodes with 96 shards, at 20,000/s | 18.9, 16.5, 17.3; 36, 32, 33; 356 to 393 µs | 14.3, 14.7, 16.0; 28, 31, 31; 356 to 386 µs |
| Three sites, at 2,000/s | 15.8, 15.6, 15.9; 21, 19, 20; 6.6 to 6.7 cores | 15.6, 15.5, 15.9; 18, 19, 20; 6.0 to 6.4 cores |
| `machines.sh`, with 12,000 clients at 20,000/s | 13.6, 14.0, 14.3; 24, 30, 31; 190 to 198 µs | 9.8, 10.7, 10.3; **55, 44, 67;** 354 to 366 µs |

**With 2 ms between processes, the median fell by a quarter, but p99 nearly doubled.** [That was the load's own limit](the-tail.md#the-tail-of-machinessh-was-its-loads). In the traced runs it lay outside the stages that we timed, whose p99 stayed at 13 ms, and one run with a fixed round of 2 ms had 22.
So it seems to follow the number of batches. The link's three threads carry several times as many packets, and the load checks a signature for each batch. We measured neither, and a node's reading and replying were not timed.
The benchmark's stolen time has been run only with 0.5 here, where it took p99 from 50 to 72 ms on a busy machine.

## The question for separate machines

One machine shows what shorter rounds gain over a round trip of 2 ms. It can't show what they cost where each packet passes a tunnel on the node's own cores, and each sync commits a journal.
How short a round can such nodes and their anchors afford, do relays still pay there, and does the gain hold beside release 0.5? Eight nodes are the fewest that crowd five anchors.

## What each change gains by itself

[The trial build](one-rule-for-rounds.patch) changed its settings every 3 s by the clock, so all met the same hosts. Eight nodes of 4 cores and five anchors of 2 served 24,000 clients over TLS.
Each figure is the median of four seconds at 20,000/s, or of two at 55,000/s. Two nodes lost 17 to 25% of their time to their hosts and set the callers' p99, so the tails here are the median node's.

| Setting | 20,000/s: p50 | Entry, p50 / p99 | Sync, p50 | Anchors, p50 / p99 | A node's cores | 55,000/s: p50 |
|---|--:|--:|--:|--:|--:|--:|
| No round, with relays | 17.5 | 9.5 / 19 | 0.9 | 5.5 / 15 | 0.90 | 24.8 |
| No round, no relays | 15.9 | 8.6 / 17 | 0.9 | 3.9 / 11 | 0.91 | 27.7 |
| 2 ms, with relays | 16.4 | 8.6 / 18 | 1.0 | 4.7 / 14 | 0.85 | 23.5 |
| 2 ms, no relays | 15.4 | 8.1 / 18 | 1.0 | 3.1 / 9 | 0.90 | 24.3 |
| 2 ms, without zeros ahead of the log | 15.9 | 9.7 / 19 | **2.3** | 3.2 / 8 | 0.82 | 25.3 |
| 2 ms, to all five anchors | 15.1 | 7.9 / 14 | 1.1 | 3.1 / **6** | 0.86 | 22.8 |
| 3 ms | 15.0 | 7.9 / 14 | 1.1 | 2.8 / 8 | 0.78 | 24.1 |
| 3 ms, with syncs each 0.9 | 15.2 | 7.6 / 15 | 0.8 | 3.9 / 10 | 0.82 | 23.9 |
| 3 ms, with entries each 0.9 | 15.5 | 8.2 / 17 | 1.1 | 3.0 / 8 | 0.85 | 26.0 |
| 5 ms | 18.6 | 9.8 / 19 | 1.3 | 2.8 / 8 | 0.74 | 27.1 |

- **We expected the shortest round to win while cores were idle. It lost,** since the anchors' packets queued, although their machines were only half busy. From 0 to 3 ms the median is flat or falls.
  So anchors now say what they can afford, and their price puts these machines at about 2 ms.
- **Relays gain 1.3 ms on an idle cluster** (the first table), and 0.3 at 20,000/s on one machine, for a tenth more CPU. Here they cost 1 to 1.6 ms, since they double the anchors' packets. So within a site they are used only while the round is zero.
- **A node's sync took five times the disk's because of the file system's journal.** A segment's space is only set aside, so each write changed its extents. [We had rejected zeroing ahead](entry-bytes.md) for a busy log, on a disk without a journal.
  Now only writes of up to 64 KiB do it. That takes 1.3 ms off a sync here, and nothing on a disk without a journal. It doubles the bytes of a log whose writes are short.
- **More anchors cut their p99 by a third.** A node now writes to one more than a majority, so that one stall costs nothing, unless its round is the longest. We measured all five, and not four.

The patch applies to `3e03c98b`. It has the trace too.

## Beside release 0.5, on separate machines

The same 27 machines ran both, in this order: 0.5 and this build with 8 nodes, this build and 0.5 with 4, 0.5 and this build with 16, and this build with 16 shards on 8 nodes.
Nodes had 4 cores and five anchors 2. A round trip took about 3 ms, through tunnels with an MTU of 60,000. The fleet had 60,000 clients, on 14 machines, or on 6 beside 16 nodes.
This build also has datagrams, and leaders that give way sooner, so not all of the difference is this rule's. Each figure is one step of 5 to 12 s in one run. Every answer and every head was right.
0.5's run with 4 nodes is missing, since its objects were not ready in time.

| Nodes | Commits/s | 0.5: p50 / p90 / p99, ms | Time stolen from each node, % | This build | Time stolen, % |
|--:|--:|--:|---|--:|---|
| 4 | 200 | | | 11.8 / 16 / 29 | 0 6 0 4 |
| | 20,000 | | | 17.5 / 48 / 136 | 0 7 0 28 |
| | 37,500 | | | 30 / 79 / 164 | 0 5 1 49 |
| | Saturated | | | 58,000/s | 4 6 5 50 |
| 8 | 200 | 15.5 / 20 / 42 | 0 2 0 0 0 1 0 0 | 13.6 / 23 / 42 | 0 9 0 36 0 1 0 4 |
| | 20,000 | 21.5 / 30 / 42 | 2 5 1 0 1 2 1 0 | 16.1 / 30 / 60 | 1 14 0 38 0 1 1 7 |
| | 30,000 | 22.0 / 31 / 49 | 1 3 1 0 1 1 1 0 | 16.3 / 31 / 57 | 1 12 0 22 0 2 1 6 |
| | With four busy loops on a node | 23.2 / 40 / 75 | 1 3 11 0 1 2 2 1 | 19.8 / 38 / 83 | 1 12 10 16 0 1 1 7 |
| | With two on an anchor | 24.8 / 36 / 61 | 2 10 0 1 0 1 2 5 | 16.9 / 30 / 53 | 0 13 0 9 0 1 1 6 |
| | 75,000 | 42 / 69 / 121 | 1 8 0 1 0 1 1 4 | 33 / 76 / 204 | 2 9 0 18 2 1 2 8 |
| | Saturated | 136,000/s | 8 7 2 6 6 10 8 10 | 130,000/s | 6 6 4 28 3 6 5 6 |
| 8, with 16 shards | 200 | | | 11.6 / 17 / 30 | 0 6 0 30 0 1 0 1 |
| | 20,000 | | | 15.0 / 27 / 59 | 0 11 0 40 0 1 1 2 |
| | 30,000 | | | 16.6 / 29 / 55 | 0 11 0 43 1 1 1 2 |
| | With the loops on a node | | | 19.7 / 34 / 59 | 0 12 11 37 0 3 0 2 |
| | With those on an anchor | | | 17.5 / 30 / 49 | 0 10 0 46 0 1 1 2 |
| | 75,000 | | | 32 / 74 / 173 | 2 12 1 33 1 2 2 2 |
| | Saturated | | | 96,000/s | 4 14 4 41 2 6 3 3 |
| 16 | 200 | 16.1 / 26 / 54 | 18 and 18; the rest up to 2 | 11.7 / 18 / 25 | 28; the rest up to 3 |
| | 20,000 | 25.2 / 45 / 93 | 34, 33, 12, 8; up to 2 | **14.8 / 23 / 41** | 32, 15, 13, 11; up to 4 |
| | 55,000 | 33.5 / 68 / 213 | 25, 19, 18, 8; up to 2 | **21.0 / 38 / 86** | 33, 9, 7, 7, 6; up to 2 |

Anchors lost at most 5%, but for one step with 11. In many steps, up to four of the load's machines lost 8 to 53%. At 200/s nearly every client has been quiet for several rotations. The loops' rows count from 2 s after their start.

**Only the runs with 16 nodes met like hosts.** One machine's host was calm during 0.5's run with 8 nodes, and then took up to half of its time, even while it led nothing.
[The phases](where-the-time-goes.md#after-the-new-rounds) are beside those of the earlier build.

| Goal | Outcome |
|---|---|
| At 20,000/s, p50 within 1.25 times the idle cluster's | 1.18 and 1.29 with 8 nodes, 1.26 with 16, and 1.48 with 4. 0.5 had 1.39 and 1.57. **Missed,** but for one run. |
| p99 within 30 ms there | **Missed:** 41 to 136 ms. Inside the nodes whose hosts took under 5%, it was 21 to 35 ms, but for two with 48 and 49. |
| p99 under 50 ms at half of saturation | **Missed,** and with 8 nodes it was worse than 0.5's on calmer hosts. |
| The idle p50 and the saturation are no worse | The first is better. The second was 4% lower with one node losing 28% of its time, so that is open. |
| An anchor with half its processor costs nothing | p50 rose by 0.6 and 0.9 ms, and p99 fell. With 0.5 they rose by 2.8 and 12 ms. |

## What stands in the way

- **The slowest machine.** With 16 nodes at 20,000/s, the twelve whose hosts took under 5% had p99s of 21 to 33 ms, and the rest up to 43. At 55,000/s it was 24 to 58, and up to 212.
- **A leader's successor.** With 8 nodes at 75,000/s, nodes that led 10,000 to 12,000 a second had means of 17 to 25 ms, beside 27 to 46 with 0.5. But three gave their shards away, and two successors had means of 32 and 43 ms.
  The three still took calls, with means of 52 to 83 ms.
- **Packets.** At 20,000/s on 8 nodes, a node's process takes 26% of its machine in place of 16, and an anchor's machine is half busy in place of 29%. A round of 2 ms is what the anchors can afford.
  Raft's messages go one way on each connection, so TCP's acknowledgements travel alone. We did not try to pair them.
- **Not traced:** what garbage collections, checkpoints and sweeps add. An entry's p99 was about twice its p50 in every trial, so the rest is not in the stages that we timed.
- A node of one core counts its own threads' waits for each other, so it reaches long rounds at about 40% of that core. We did not measure what that costs.
