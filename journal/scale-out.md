# Many machines: what broke

[first-release-at-scale.md](first-release-at-scale.md) has the figures, and the machines.

## Gathering the history

Ten minutes at 20,000 commits/s are gigabytes of records, and we could take 64 MiB off the machines at a time.

| Option | Outcome |
|---|---|
| Compress the records | IDs, hashes and fingerprints are random: by our estimate 40 B a commit remain, or 500 MB |
| Stream them to one checker | One more thing that the faults must leave alone |
| **Check each machine's objects there** | 2.8 B a commit, and 3.8 B with 500 shards, nearly all of it for the latency figures |

Only two rules span objects, both about key generations. For one it is enough to keep each generation's latest commit, and for the other
its first and last position in each shard. `TestPartsFindWhatTheWholeDoes` spoils a history in every way that the checker's own test does.

The machines take no orders during a run. Each gets the whole timetable at its start, so a partition can't hold up the script.

## What grew with the cluster

We read the code for it, and then ran 100 nodes on one machine, and in the simulator (`-run LargeCluster -nodes 100`, seeds 1 to 13, all passing).

- **A status dialed every node.** So did each poll of a rotation's wait. The connections are now kept. On one-core machines a
  rotation took 512 and 585 ms with 12 nodes before, and 163 and 167 ms with 30 less busy ones after.
- **Forwarding links are all to all.** 2,000 appliances opened 3,300 links among 100 nodes, since a node whose link is not up yet tries the shard's
  other members too. On one shared machine the sessions then took 13 s to open, and that drill missed its start. A node now gives a first dial half an election time-out before it tries the others.
- **Linear is not enough where one node does it all.** By our estimate, 800 round trips a second take half of one of these cores. At 500 nodes the control group's leader would have made 830 just to hear who is alive,
  and a status sends 1,000 at once. So it asks less often as the cluster grows, a new leader spreads its dials, and a status goes in bursts of 32. The price is a status that takes 1.2 s.
- **The drill's own files.** A map in each of 500 folders, all sent to every machine, came to 118 MB. With one copy, all the folders are 2 MB.
- Heartbeats and anchors don't grow. Planning takes 120 ms at 520 nodes, each time that one's health changes. We left that.

## 1,000 machines

At first about one machine in seven did not come up. We gave back 166 to ask for exactly 1,000, and got none. Starting with two, and adding a few hundred at a time, got them all.

Appliances were cheap and nodes dear: inside the machines, a node's core was 55% busy, an anchor's 32%, and that of 200 appliances 15%. So we moved machines to the nodes.

| Nodes, anchors, appliances' machines | Commits/s | p99 with no fault, ms | Storm, s | Build |
|---|--:|--:|--:|---|
| 40, 30, 30 | 2,000 | 35 | 1.9 | `685f4dc` |
| 52, 27, 20 | 2,000 | 24 | 3.4 | `242efe5` |
| 500, 279, 220 | 20,000 | 26 | 5.4 | `242efe5` |

We feared the network's delay to peers that it has not used lately, and gave each machine's appliances eight nodes, not all 500. That leaves 1,800 pairs of machines in place of 46,000. We did not try it the other way.

What broke:

- **The first start.** Nodes of an earlier trial were still listening for a second or two. Some appliances reached one, rightly refused its certificate, and gave up. We restarted every program,
  and shortened the timetable by 80 s to pay for it.
- **The replacement came too late for that timetable.** It took 35 s on 100 machines. On 1,000, each change to the network took 25 to 31 s, they queued, and the new machine was not up when the drill ended.
  The report therefore failed, though its check of the history did not. We had no machine time left for another run.
- **The control group's leader.** We had paced its questions and missed its keys: a new leader sent them to all 500 shards at once, each over a new connection. Its writes waited up to 1.4 s, on and off for 40 s.
  The other two members stalled in turn, which suggests that the lead went round. A trial with 171 nodes had shown 10 s of this, and we went on, since it hit only three shards.
  Keys now go to 16 shards at a time, and a silent shard gives up its place after 300 ms. Only a simulated test covers that, and the leader's other dials may still be too much for one core.
- **The audit is a storm too.** When 220 machines began to read every chain at once, writes on some 40 nodes waited up to a second.

A cluster of 520 nodes on one shared machine never became healthy, and told us nothing but that it was overloaded.

## One core

We expected twelve one-core nodes to carry 2,000 commits/s with ease. They kept every promise, with a p99 of 154 ms.
Ledgerlock had a quarter of each core. The rest went to the kernel, the tunnels and the host, for fsyncs and packets that each carried one commit.
One run of 25 s each:

| 12 nodes | Commits/s | p99, ms |
|---|--:|--:|
| 6 anchors, on a loop device (80 s) | 2,000 | 154 |
| On the plain disk | 2,000 | 78 |
| And 12 anchors | 2,000 | 85 |
| 6 anchors, **three threads in each node** | 2,000 | 50 |
| 12 anchors, one thread | 800 | 26 |

With one thread, everything waits behind an fsync until Go's runtime takes the thread back. A node now has at least three.

Three such nodes saturate at 27,000 commits/s, and pass 50 ms below 2,000: batches only form once the core is full. So we tried to form them sooner.
Four clusters took each setting in turn. These are the ranges of their p99s, in ms:

| | 500/s | 4,000/s | 9,000/s |
|---|--:|--:|--:|
| As it was | 38-41 | 58-101 | 90-226 |
| One entry in flight, not two | 16-41 | 45-73 | 71-169 |
| No fsync until the last is anchored | 16-37 | 48-59 | 84-155 |
| 4 ms from one fsync to the next | 18-44 | 44-104 | 85-292 |

The third is best, but costs a round trip where anchors are far away. The log waits in that way only after a large write.

## A baseline that flattered us

With two load machines, three nodes met 50 ms only at 10,000 commits/s, which would have made 48 nodes 175% of linear.
Each load process then held 30,000 objects, and we suspect its garbage collections. With seven, the same nodes met it at 20,000.

## Repair on a store of 50 million records

We expected the copy to be what hurts the callers, by filling the network's queues. At 20,000 commits/s on three nodes:

| | Copy, MB/s | Seconds with p99 over 50 ms | Worst, ms |
|---|--:|--:|--:|
| A wiped node, three times | 184, 202, about 110 | 13 of 81, 11 of 93, 16 of 124 | 175, 165, 186 |
| With frames of 256 KiB, two in flight, 45 MB/s a shard, and 1 MiB of Raft in flight | 123 | 16 of 134 | 176 |
| The node is only down | | 4 of 70 | 82 |

Pacing changed nothing, so we dropped it. Part of the cause is that two replicas of three hide no pause of either. We did not find the rest.
The slow third copy had two shards on one source, and had not finished after 150 s.

The same runs showed that a wiped node's retention swept all the copied history before it dropped anything new. Its disk grew from 16.6 to 22.2 GB
in three minutes. With the small frames, which left four times the marks, it filled the disk and stopped.
