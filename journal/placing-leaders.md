# Who should lead

**A node gives way once a peer, with the work added, would serve its callers better. A node that only leads more calls than a peer passes on enough groups to even that out.**
The rules are a few functions with no I/O, in `health/gain.go`. They replace the margin of [the first design](slow-machines.md), whose measurements, handover and probation stay.

## The problem

On [separate machines](where-the-time-goes.md), three of eight nodes lost 3 to 22% of their time to their hosts. Their p99 was 55 to 220 ms beside 30 to 50, and they kept their shards.
The margin let a node take 95 ms beside peers that took 20. It had been widened because giving way once spread through a busy cluster, and it took a peer's delay as the sign of how near its limit that was.
But calm peers and nearly full ones both take about 20 ms, so no margin on the delay alone suits both. Nothing at all looked at load: one shard took 81,000 commits a second while three nodes idled.

## The rules

| Rule | What it says | It replaces |
|---|---|---|
| `forecast` | A peer's delay grows as its room shrinks, once it has its share of this node's calls. It is at most four times the present one. A node is as full as the lesser of two shares: of its processors' time, and of the 50 ms that its mean commit takes. | The margin that grew with the square of the delay, the exception for long round trips, and the one for peers that have given way |
| `Slower` | The gain must be 5 ms and a quarter, and more where the peer misses the 50 ms too. A delay under 20 ms is never slow. | Twice the delay and 15 ms more. That still decides when clients are sent away, since a handshake costs more than a handover. |
| `evensOut` | A node with over 1,000 calls a second for each core passes a group on, if it leads 1.25 times what the successor then would. | Nothing |
| `hasRoom` | The preferred leader gets a group back only if it then leads at most 1.1 times what the present one does. | It always did. |

A node sets its sixth worst interval of 30 against its peers' fourth worst, so the margin grows with the noise. Trouble that strikes all nodes then shows two intervals earlier in their figures than in its own.
That let the confirmation shrink from five intervals to three, and a verdict from 1.1 s to 0.8.

Followers count a group's requests too, so a new leader knows its load at once. A handover that has begun is counted as the successor's until the reports show it. Otherwise all groups would go to the one idlest peer.
The map is not changed, so no move waits for the control group, and a node of release 0.5 needs to understand nothing. It tells no load, and is never chosen for load's sake.

## Options

| Option | Outcome |
|---|---|
| The delay alone, with the part beyond 20 ms taken for a queue | It needs no measure of the processors. But it gave way to peers at 20 to 26 ms, which is the very case that had spread. |
| Each interval's mean write in place of its worst | It is steadier: 10 to 12 ms on calm nodes, where the worst gave 15 to 24. But a node that was stopped half of the time had only twice its peers' mean, and three times their worst. |
| The callers' own latency | A node that leads nothing has none, and a leader would be blamed for two slow followers. |
| The peers' second worst interval | Collections and checkpoints made it 25 to 49 ms on calm nodes whose sixth worst was 21 to 23. That would have hidden a node at 60. |
| A limit on each node, at 1.5 times the mean | With half the load on one node's four shards, no peer has room for any of them. Comparing pairs always finds a move. |
| The control group moves leaders by load | It takes a commit and a new map for each move, and the slow node may lead that group. |

## Stability

`health/model_test.go` runs real judges on random clusters of 3 to 12 nodes, whose delays follow from their load, with noise and hiccups. With 96 seeds:

- An even cluster moves nothing, from 10 to 95% busy.
- A node with half its processors leads nothing within a second, if its peers are 35 to 60% busy. At 30% its delay is near the 20 ms, and one seed took longer.
- At 70 to 95% busy, no healthy node is ever found slow beside a slow one.
- With slowness that moves on every 3 to 7 s, no node is overloaded, and from 1.5 s on the victims keep under a tenth of their calls.
- Uneven load is evened out within a second, and no leader then moves to and fro.

The model found two faults of the old probation. It was 38 s for a starved node, so wandering slowness left every node on probation. It is now an eighth as long once over a third of a node's peers have given way,
and for a node that had no work to give away, such as one that is catching up. A slow leader also hands over to a node on probation if no healthy one is in the group.
And every spell within ten minutes doubled it. Now only one within 19 s of the last does.

A judge remembers 3 s. With three nodes and slowness that moved every 2 s, the victims kept half of their calls.

## On separate machines

The first version ran on 8 nodes of 4 cores, with a shard each, and a fleet of 60,000. A node that lost 36% of its time to its host gave way for good. Several things were wrong.

| What showed | Cause | Change |
|---|---|---|
| At 30,000/s, a node beside four busy loops kept its shard for 7 s, with a p99 of 96 ms. At 75,000/s three nodes gave way, and p99 was 204 ms. | Fullness was the processors' busy share alone. With [the new rounds](one-rule-for-rounds.md) that was 59% at the first rate, and 65% at the second. | It is now also bounded by the commits' mean time, whose median was 12 and 25 ms. |
| A node on the border gave way, and took two shards back, four times in 45 s. | Two busy peers each saw an idle node as its probation ended. | For 19 s it takes only its own groups. A node without work must be a quarter better to prove healthy. |
| Every node whose host took its time was said to have a slow disk. So it kept its clients, and had the short probation. | Its syncs were slow too, and its timers seldom late. | Slow syncs beside slow round trips mean the processor. |
| With two shards each, idle nodes that were slower than the busy ones kept drawing load. | A peer only had to be not slow. | It must be no slower than the busy node. |
| The worst node's shard went to the second worst. | That was its deputy. | A clearly quicker or idler follower goes first. |

With those changes the model found a cycle on three nodes. Those that carried a third's work looked slow beside it, since it had none. So a node that led more than its peers had to be twice as slow, and the rule for load acts first. [A warier forecast](the-tail.md#is-giving-way-worth-that) has since replaced that margin.

**The question for a second run:** with those changes, does a node with half its processors give way within 2 s, and stay away, while real hosts take time from others? One machine has no such noise, and the first version passed there.

It ran on 8 nodes of 4 cores, 5 anchors and 8 machines for the 60,000 clients, at 30,000/s. After 10 s, one node got four busy loops. Each row is one run, and gives each second's p99, in ms.

| Shards | Before the loops | Their first 3 s | After that | The node gave way after | Time that hosts took from the nodes, in % |
|--:|---|---|---|--:|---|
| 8 | 30 to 40, but for the first | 102, 118, 60 | 40 to 54, and over 50 in 4 of 16 | 1.2 s | 0, 1, 6, 2, 0, 45, 6, 0 |
| 16 | 34 to 46, but for the first two | 95, 85, 70 | 69, 61, 60, and then 35 to 53 | 0.8 s | 0, 0, 7, 19, 1, 12, 4, 0 |

So it gives way in time, and stays away, but **p99 is not under 50 ms in every second from 2 s on.** We think that the rest is quiet clients, whose next call still goes through the slow node, and did not trace it.
In an earlier run, such calls were 8% of all in the first seconds, and 1.5% later.
The first run's script stopped the servers before its last second and its check of the heads. In the second, no answer or head was wrong.
There, two nodes gave way at once, a third took five of their shards, and it was slow itself 5 s later. While the fleet enrolled, six of the eight nodes were slow at some time.

## One shard for each node

A node's work can be spread over several peers only if it leads several shards. That still costs too much to be the default.

| Three nodes on four cores of a busy machine, in turns | 3 shards | 6 shards |
|---|---|---|
| Saturation, in thousands a second | 58, 61, 40 | 49, 53, 42 |
| µs a commit there | 59, 61, 87 | 80, 71, 85 |
| µs a commit at 20,000/s | 100, 104, 108 | 113, 113, 117 |

On the separate machines, 16 shards had a p50 of 16 to 19 ms where 8 had 12 to 13, and no better tail. What would change that is one message to each peer, and one wake-up, for all of a node's shards.
So by default a slow node's work goes to one peer, and stays if that peer has no room. A hot shard can't be evened out until it is split.

## Half the load on one node

`SHARDS=8 benchmarks/machines.sh 8000 --fleet --hot-shards 2,6/8`, with four nodes of one core and 3,000 clients, on a busy machine. In two runs p99 was 60 and 71 ms, against 53 in one run with an even load.
The node passed one of its two shards on as busy. In both runs it was found slow 1.5 to 2.7 s later, and gave up the other. We think that it was still forwarding for the first shard's clients, which its load does not count.

## What went wrong

- **A leader with a call every 20 ms never ticked.** It lay dormant again after each, so it never looked at its load. A group whose load counts now keeps its leader awake on a busy node.
- **We took a peer's idle time from the measure that sets its rounds.** That counts the waits of its threads for each other, so a calm node that used 0.38 of its core seemed 90% busy, and one that was stopped half of the time kept its shards.
  It now comes from the kernel's count for the node's processors, which includes other programs and the host.
- **We expected every leader to return** after wandering slowness. Two nodes that have swapped equal groups keep them while they are busy, which costs nothing.
- **A busy loop beside a node is often no fault.** On a core that was 40% busy, it took the node's delay from 23 ms to 32, and its callers' mean stayed at 16 ms. The node rightly kept its shards.
- **The narrow margins noticed the clocks.** In the simulator, whose clocks differ by up to 20%, a healthy node stayed slow. It measured 6.2 ms on a link whose other end measured 0.9.
  A peer's hold of a report was corrected only one way, and by a high figure of noisy samples. The rate is now the median over spans of eight reports (`health/rate.go`), which a restart or a pause does not move.
  The two ends now measure 6.4 and 5.6 ms, each by its own clock. So the 0.9 had been the wrong figure.
- **A call waited for a leader that had been replaced.** With 10% loss, 1 of 96 seeds had a commit of 812 ms that ended just after the three seconds. Its client had left the slow node, and the followers had taken over.
  But its new node had forwarded it before that, and took calls back only from a silent peer. It now takes them back from a slow one as soon as it knows the successor (`route/forward.go`). That commit then took 493 ms, and ended 5 ms after the election.
  The loss had been noticed only after about 2 s, which is [still open](bugs/slow-node-keeps-its-shards.md).

## A planned stop

A node that is asked to stop first compares its peers' logs with its own, and waits for up to 10 s until each group has a majority without it (`cluster/stop.go`). It asks for their status, which release 0.5 answers too.
Only a leader knows its followers' progress, and the node that stops may be the other follower.

A datagram has no connection whose end would tell its client. In the simulator, which loses half of ICMP's refusals, a stop cost calls 200 to 400 ms. So the node now goes on serving, with a mark in each reply, until no such call has come for 100 ms.
It then turns new calls away, and lets those end that it has forwarded. A client that was quiet throughout still depends on ICMP, and without that its next call takes 400 ms.
That wait was at first ten election time-outs. With a time-out of 3 s and a paused peer, a stop then took 40 s, and systemd would have killed it at 30. It is now 3 s at most, and the unit allows 60.

## Failures under load

`benchmarks/failover.sh FAULT RATE --fleet`, with 10,000 clients by datagram, and three nodes that shared three cores of a busy machine. They saturated at 35,000/s. Each cell is the slowest call of one run, in seconds. No answer was wrong.

| Commits/s | Killed | Paused | Cut off | Stopped |
|--:|--:|--:|--:|--:|
| 12,000 | 0.42 | | | 0.26 |
| 24,500 | 1.51 | 1.44 | 1.36 | 0.76 |

**That misses the goals of 1 s, and of 100 ms for a planned stop.** At the higher rate, the seconds of the node's return had p99s of 0.5 to 1.3 s, and were as bad as its absence or worse.
It catches up at full speed, on the cores that its peers need, so pacing that is the next thing to try. [Both were traced later](the-tail.md#a-node-that-fails-under-load).

After every node and anchor had been killed at 12,000/s, p50 and p99 were back to 20 and 35 ms within 5 s of `resume`.
