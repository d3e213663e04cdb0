# The slowest calls: a node that fails, and separate machines

After [the new rounds](one-rule-for-rounds.md) and [leaders that move](placing-leaders.md), three goals were still missed: every verdict within 1 s when a node fails at 70% of the peak, p99 on separate machines, and p99 beside a slow machine.
A trial build logged each copy, probe and pong of the slow calls, the way of every eighth call, and each node's state ten times a second. [The patch](the-tail.patch) has it.

## A node that fails under load

Four nodes shared 12 cores of a quiet machine, with a real disk and a fleet of 60,000. They saturated at 163,000/s, and `benchmarks/failover.sh` offered 114,000. Each row is one run, and no answer was wrong. Times are in ms.

| Fault | Build | p99 of the run | The worst half second's p50 / p99, while the node is away | And after its return | The slowest call |
|---|---|--:|--:|--:|--:|
| Killed | Before | 337 | 23 / 582 | 52 / 494 | 895 |
| | With changes 2 to 4 | 126 | 28 / 514 | 31 / 133 | 695 |
| | With 1 to 4 | 115 | 22 / 444 | 23 / 59 | 707 |
| Paused | Before | 689 | 26 / 553 | 260 / 1,008 | 4,018 |
| | With 1 to 4 | 429 | 17 / 598 | 29 / 211 | 4,020 |

| | What the trace or the code showed | Change |
|--:|---|---|
| 1 | A returning node applied five to ten times as many commits a second as came, on cores that its peers and its own callers needed. | A leader that needs rounds gives it twice the bytes that the group appends (`replica/catchup_pace.go`). |
| 2 | A client that had left a dead node stayed with a random one for 3 s. A busy client followed a new leader only after up to 45 forwarded calls. | It shuns only the node that it has left. A new leader of the same object inherits the old one's lead, so one call is forwarded. |
| 3 | Every parked call went round the group every 10 ms, throughout the election. | From 30 ms on, only four scouts do. |
| 4 | Parked calls kept their places in the window for up to 300 ms, so calls to healthy shards waited. | They leave it when they are parked. |
| 5 | The calls of 4 s were lost in the paused node's full socket. It woke, took its pause for a queue of 3 s, and its pongs asked for 10 s of patience. | A pause counts towards no queue. |
| 6 | A planned stop's slowest call took 237 ms. Its client had moved while the call was under way, and its tender then closed the former socket as an old probe's. | That socket stays open. |

Changes 2 to 4 were measured only together. With all six, another such machine saturated at 152,000/s, and was offered 107,000. Its host held two of the runs back.

| Fault | Core-seconds that the host took | p99 of the run | While the node is away | After its return | The slowest call |
|---|--:|--:|--:|--:|--:|
| Killed | 124 | 93 | 26 / 467 | 48 / 139 | **665** |
| Cut off | 4 | 429 | 21 / 549 | 21 / 49 | **667** |
| Paused | 1 | 424 | 16 / 582 | 20 / 156 | **901** |
| Paused | 109 | 444 | 37 / 832 | 54 / 243 | **2,016** |
| Stopped, at 40,000/s | 4 | 15 | 7 / 27 | 9 / 24 | **41** |

So the goal of 1 s was met in three runs of four, and that of 100 ms for a planned stop in its one run. The least for a silent node is the client's two waits of 200 ms, which most of the slow calls took.
**What stands in the way is a call that reaches a paused node just before it wakes.** It is lost in the full socket, or waits behind the stale calls there. The pong still asks for patience, so in the slow run its next copy left after 1.2 s.
After a pause, one of the other nodes also stretched its election time-out to about 3 s. [That was traced later](#a-pause-stretched-the-peers-time-outs).

**Pacing has a price.** Catching up now takes about as long as the absence, in place of a fifth of it, and the group has one copy fewer meanwhile. A second fault, or a planned stop, lifts the pace at once, but then finds more to send.
The deputy also leads two shards for longer. So only a leader that is short of processor time paces, and never a follower that it would wait for.

| Other ways to pace | Why not |
|---|---|
| By entries | A quiet spell's many small entries would take minutes at a busy one's rate of large ones. |
| By the leader's mean commit time | That rises half a second after the harm has begun. |
| In the follower | It can't tell whether the majority needs it. |
| In Raft's storage | That is not told which follower asks. |

We also had the router wake its parked calls as soon as one was served. A leader that parks a call itself then never stopped, which a scenario found. The next look is at most 10 ms away.

## The tail of `machines.sh` was its load's

With the new rounds, that benchmark had [twice the p99](one-rule-for-rounds.md#on-one-machine-in-turns), outside the nodes. We suspected its link. These are single runs of 6 s, with 12,000 clients at 20,000/s.

| Cores for each node | For the link | For each part of the load | p50 / p99, ms |
|--:|--:|--:|--:|
| 4 | 3 | 2 | 10.7 / 84, 10.4 / 60, and over TLS 11.1 / 88 |
| 3 | 7 | 2 | Over TLS 9.4 / 86. By datagram 15.3 / 28, in a run that the host held back, and whose rounds were longer. |
| 3 | 3 | **3** | **10.3 / 22** |
| 2 | 7 | **3** | **10.7 / 17** |

More cores for the link change nothing, and one more for each part of the load removes the tail. A client checks one signature for each batch, so shorter rounds probably gave those processes more work. The script's defaults are now the third row's.

## The question for separate machines

On borrowed machines p99 was 41 to 136 ms at 20,000/s, where the goal is 30. We put that down to machines whose hosts took their time, but never measured what those machines could do at best.
How much of the tail is the machines' own, and which calls make up the rest? One machine has no such hosts, and no tunnels. Eight nodes are the fewest that crowd five anchors.

`benchmarks/chain` makes a commit's hops and syncs with none of its work, 120 times a second, on the same machines and at the same time as the load. It calls every node in turn, and so does not avoid a slow one.

### What each setting gains

Eight nodes of 4 cores and five anchors of 2 served a fleet of 60,000 on eight more machines. Each machine's memory was touched first, since a new one is slow to use each page.
One run changed its settings every 5 or 6 s. Hosts took up to 9% of a node's time, and up to 25% of one load machine's. Cells are p50 / p99 in ms.

| Commits/s | Setting | Callers | The bare chain |
|--:|---|--:|--:|
| 20,000 | As shipped | 11.8 / 34 | 8.6 / 17 |
| | Scheduler slices of 0.3 ms, in place of the kernel's own | 12.0 / 37 | 9.0 / 20 |
| | No relays | 11.0 / 34 | 8.5 / 20 |
| | No relays, and a round of at least 2 ms | 12.0 / 38 | 9.0 / 20 |
| | The same, with 3 ms | 12.1 / 37 | 8.4 / 19 |
| | A round of at most 1 ms | 12.2 / 39 | 9.6 / 19 |
| 30,000, with four busy loops on a node | As shipped | 13.3 / 32 | 9.1 / 23 |
| | The short slices, before and after that | 14.0 / 35, 13.0 / 32 | 9.7 / 26, 9.5 / 24 |
| 70,000 | As shipped | 22.9 / 87 | 11.0 / 27 |
| | The short slices | 22.4 / 65 | 10.9 / 23 |
| | A round of at most 4 ms | 20.4 / 71 | 10.7 / 24 |
| | Of at most 2 ms | 20.0 / 56 | 10.7 / 22 |

- **No setting mattered at 20,000/s.** We had expected short slices to let a node pass the busy loops. They gained nothing that the noise would not explain, here or on one machine, so they are not in the product.
- **At 70,000/s a stall of 50 ms took a node's round from 2 ms to 6 or 10,** though its machine stayed a quarter idle. So the measure of idle cores now has a half-life of 1 s, in place of 0.3.
  Halving the 720 requests of a full round would not act at this rate, and at the peak on one machine longer rounds are about 5% cheaper, so that stays.
- **Quiet clients are not the tail.** We had blamed their first calls, which go through the slow node. In the first 6 s of the busy loops, that node had 36% of the slowest 1% of the calls, and half of those it had led itself. In the next 6 s it had 6%.
  So no notice to idle clients was built. It would need a table of their addresses, and most real ones are behind a NAT that has forgotten them.
- **The tail is whichever node leads two shards.** In most steps one had about half of the slowest calls, and its disk or host was often the worst that had not yet given way.

### Is giving way worth that?

Three runs in a row used the shipped judge, a warier one that expects a peer's delay to grow by 1.5 times its work, and none. The hosts had become far worse: each run had one to three nodes that lost 10 to 37% of their time.

| Judge | p99 at 20,000/s, and the chain's | At 70,000/s, from its tenth second | At 30,000/s, with the loops | Who had the slowest calls |
|---|--:|--:|--:|---|
| As shipped | 79, 37 | 106, 42 | 138, 45 | Three slow nodes that shared a shard, and a successor |
| Warier | 59, 41 | 105, 44 | 144, 34 | A successor with two shards, and then with the loops |
| None | 59, 30 | 98, 45 | 69, 34 | The one slow node had 80 to 99%, until the loops began. |

That decides nothing about the margins, since the runs met different hosts. Without a judge, one slow node is the whole tail. With one, a shard whose three nodes are all slow has nowhere to go.
It did show a hole. **A node with more work than its peers had to be twice as slow, and 15 ms more, on top of a forecast that already counted that work.** One took 57 ms beside a peer's 15, and kept two shards for 14 s.
With a hot shard, another had a p99 of 95 ms for 17 s. Such a node now expects its peers' delay to grow at least as their work would, and then uses the usual margin (`waryForecast`). Its work includes the calls that it forwards.
A first form charged the peer with the whole difference in work. In the model of three nodes, slow ones then kept up to 39% of their calls.

### Several shards for each node

The hope was that a slow node's work would spread over two peers, and that one frame for each peer would make that cheap. We first measured whether it would win if it were free. It ran just after the run above, on the same machines.

| Commits/s | 8 shards | The chain | 16 shards | The chain |
|--:|--:|--:|--:|--:|
| 20,000 | 11.8 / 34 | 8.6 / 17 | 14.1 / 41 | 9.7 / 19 |
| 30,000, with the loops | 13.3 / 32 | 9.1 / 23 | 15.9 / 42 | 10.2 / 22 |
| 70,000 | 22.9 / 87 | 11.0 / 27 | 24.7 / 113 | 11.8 / 27 |

It had the worse tail, as in the two earlier trials, and the nodes were only 2 to 4 points busier. Two shards of a slow node often went to the same peer, since that was the quickest. So we did not build the shared frames, and one shard stays the default.

## Small nodes

Three nodes that shared two cores had a p50 of 19 ms at 500 commits/s, and 4 to 5 ms with no round. A share of two thirds of a core can never have a whole one to spare.
Half of a share of under two cores now counts as that core. A crowded node, with one thread, keeps the old rule, since its batches cost its neighbours as much.

## Beside release 0.5, on 4, 8 and 16 nodes

**The question:** with all of this, do more nodes serve more commits within 50 ms, is no figure worse than 0.5's on the same machines, and how far is each from the bare chain? The goals name those three sizes, so it takes 16 nodes.

The same 33 machines ran `5d90f1d3`, release 0.5 and that build again, with 8, 16 and then 4 nodes of 4 cores. Five anchors had 2 cores, and 12 machines ran the fleet of 60,000. The MTU was 60,000, and a round trip took about 3 ms.
Each figure is one step of 5 to 15 s. No answer or head was wrong. Cells are p50 / p99 in ms, with the bare chain's in brackets.
The high rate is 33,000, 65,000 or 110,000/s, which is about half of saturation, or 60% with 8 nodes. It counts from its seventh second. The first six were mostly worse, for the chain too.

| Nodes | Build | 200/s, p50 | 20,000/s | The high rate | Saturated | Time stolen from each node at 20,000/s, in % | And at the high rate |
|--:|---|--:|--:|--:|--:|---|---|
| 4 | This | 12.2 | 17.3 / 51 (11.1 / 23) | 20.4 / 62 (10.5 / 23) | 66,000 | 2 1 1 7 | 0 1 0 3 |
| | 0.5 | 17.4 | 38.4 / 289 (15.3 / 128) | 91.6 / 881 (24.9 / 311) | 41,000 | 1 7 0 43 | 1 23 1 37 |
| | This, with 11 of the 12 parts of the load | 10.9 | 20.5 / 180 (12.7 / 97) | 38.9 / 201 (17.4 / 84) | 45,000 | 2 24 0 19 | 2 25 1 31 |
| 8 | This | 13.3 | 14.3 / 48 (10.2 / 21) | 28.3 / 131 (12.5 / 36) | 106,000 | 1 2 1 3 6 0 0 1 | 2 2 1 5 5 0 0 4 |
| | 0.5 | 15.4 | 23.4 / 104 (10.3 / 46) | 48.1 / 142 (18.1 / 66) | 105,000 | 1 1 0 4 26 0 1 1 | 1 1 0 25 20 0 0 2 |
| | This | 11.3 | 14.1 / 41 (10.4 / 31) | 29.4 / 178 (12.6 / 28) | 110,000 | 2 0 1 6 2 0 18 0 | 2 1 0 6 1 0 17 1 |
| 16 | This | 13.7 | 17.7 / 43 (10.9 / 27) | 26.5 / 83 (13.8 / 36) | 227,000 | 37, 21, 16, 13, 7; the rest up to 4 | 32, 19, 16, 13, 10; up to 5 |
| | 0.5 | 16.8 | 25.6 / 76 (10.3 / 33) | 38.7 / 108 (14.8 / 49) | 222,000 | 38, 33, 18, 9; up to 4 | 23, 21, 14, 6; up to 2 |
| | This | 12.7 | 15.7 / 33 (9.4 / 20) | 21.9 / 69 (11.2 / 32) | 265,000 | 16, 13, 8; up to 4 | 18, 12; up to 5 |

In every run, the worst of the load's machines lost 14 to 38%, and the worst anchor up to 15%. With 8 nodes, saturation was measured while the node that had had the busy loops was on probation.

| 8 nodes at 30,000/s | This build | 0.5 | This build again |
|---|--:|--:|--:|
| Calm | 17.2 / 49 (11.0 / 22) | 27.8 / 132 (12.1 / 64) | 14.1 / 31 (9.8 / 18) |
| Four busy loops on a node, from 2 s on | 18.9 / 51 (11.9 / 28) | 31.4 / 116 (12.4 / 69) | 16.1 / 37 (10.7 / 25) |
| Its seconds with p99 over 50 ms | 3 of 10 | All | None |
| Two loops on an anchor, from 2 s on | 17.3 / 39 (11.4 / 20) | 29.2 / 96 (11.8 / 57) | 15.9 / 45 (10.8 / 35) |

A node lost 25 to 44% of its time throughout 0.5's column, so that is no fair comparison.

| Goal | Outcome |
|---|---|
| At 20,000/s, p50 within 1.25 times the idle cluster's | With 8 nodes 1.08 and 1.25, with 16 nodes 1.29 and 1.24, and with 4 nodes 1.42 and 1.88. **Missed** in three runs of six. 0.5 had 1.52, 1.52 and 2.2. |
| p99 within 30 ms there | **Missed:** 33 to 51 ms, and 180 in the worst run. The bare chain had 20 to 31, and 97. |
| p99 under 50 ms at half of saturation | **Missed:** 62 to 201 ms. The chain had 23 to 84. |
| The idle p50 and the saturation are no worse than 0.5's | Met in each run, though 0.5 mostly met worse hosts |
| Beside a slow node or anchor, p99 under 50 ms and within 1.5 times the calm run's | The ratio was met in all four. The 50 ms was missed in one, by 1 ms, and in some single seconds of three. |
| The same, with half of the load on one node's two shards | **Missed.** p99 was 410 ms beside the chain's 67, while an anchor lost 42% of its time, and the hot shards went round three nodes that each found themselves slow. A repeat did not finish its set-up in time. Before the warier forecast it was 90 to 99 ms, beside 22 to 33. |

One more run paused, killed and stopped one of four nodes at 45,000/s. A node lost half of its time to its host, so the cluster was overloaded before the first fault, and the run says nothing about failover. Its slowest call took 9 s, and no answer was wrong.

### Where the time goes

This is the second run with 16 nodes. The limit is the bare chain, at the same moment. It goes from a follower's anchors back to that follower, so it has one hop more than a commit with relays. Times are p50 / p90 / p99 in ms.

| Commits/s | 200 | 20,000 | 110,000 | 265,000, saturated |
|---|--:|--:|--:|--:|
| **The limit** | 9.7 / 13 / 22 | 9.4 / 13 / 20 | 11.2 / 17 / 32 | 19 / 35 / 58 |
| **A caller's time** | 12.7 / 20 / 33 | 15.7 / 22 / 33 | 21.9 / 33 / 69 | |
| Its p50 and p99, in limits | 1.3, 1.5 | 1.7, 1.7 | 2.0, 2.2 | |
| Of that, inside the node | 7.5 / 20 / 32 | 12 / 18 / 25 | 15 / 23 / 34 | 49 / 113 / 238 |
| Of that, until a write is synced and anchored | 4.8 / 13 / 24 | 7.0 / 11 / 23 | 8.3 / 14 / 23 | 12 / 25 / 46 |
| Of that, the node's sync | 1.2 / 2.1 / 5.0 | 1.2 / 2.5 / 5.8 | 2.5 / 4.9 / 9.5 | 3.1 / 9.5 / 23 |
| And an anchor's sync | 0.5 / 1.0 / 2.5 | 0.4 / 0.8 / 1.8 | 0.4 / 0.7 / 1.5 | 0.4 / 0.7 / 1.5 |
| **The nodes' cores:** computing, in the node's own code | 4% | 12% | 15% | 19% |
| In its system calls | 3% | 8% | 8% | 16% |
| Sending, in the tunnel | 4% | 9% | 11% | 13% |
| Busy outside both | 4% | 11% | 21% | 23% |
| Idle, with a write to the disk under way | 1% | 4% | 5% | 4% |
| Idle, waiting for calls, a round, a peer or an anchor | 81% | 53% | 37% | 22% |
| Taken by the host | 2% | 3% | 3% | 4% |
| **The nodes' p99:** the median node, and the slowest | 24, 34 | 25, 40 | 33, 50 | |
| The anchors' machines, and the load's, were busy | 35%, 9% | 56%, 34% | 55%, 66% | 48%, 78% |

At 20,000/s the slowest node was the one whose host took most, 16%. At 110,000/s no node's p99 was over 50 ms, so the callers' 69 was made outside them. The load's machines were two thirds busy, and one lost a quarter of its time.

### What stands in the way

- **At 20,000/s, the machines.** Hops and syncs alone have a p99 of 20 to 31 ms, where the goal is 30. A commit takes 1.3 to 2.3 times that, and a quiet client needs one more round trip for its keys.
- **At half of saturation, not only the machines.** With 8 nodes p99 was 3.6 and 6.4 times the chain's. Leaders moved 36 and 14 times in those runs, and the worst seconds were mostly near a move, or the step's start.
  A successor with two shards is near its limit there. We have not shown whether fewer moves would do better, since no two runs meet the same hosts. That needs slowness that can be replayed, as `machines.sh` makes it. [Later runs](#do-the-moves-make-the-tail) found that they would not.
- **A hot shard may make any node look slow,** and then keeps moving. Only a split spreads it. The warier forecast may have made that worse: the one run with it had worse hosts too. [It had not](#do-the-moves-make-the-tail).
- **Five anchors seem to set the rounds of 16 nodes.** At 20,000/s those synced 217 times a second, where 8 nodes synced 427 times, and p50 was 1.6 ms higher. We did not run them with two sets.

## A pause stretched the peers' time-outs

A trial build logged which of its three measures had stretched a time-out, under `benchmarks/failover.sh pause`. It was the round trip to a majority, in 3 of 10 runs on a busy machine, and as high as 874 ms.
A pause fails the test of a link, and beside a broken link two late trips count as lost packets. One pause was meant to give only one. But the node wakes to a backlog of reports, and echoes ever younger ones until it has read them all.

A trip that began before the last one ended, and is shorter, now counts as the rest of the same stall (`health/reports.go`). In four such runs with that, no trip was over 100 ms. Links that are slow all the time are measured as before.
The paused node could instead have kept its echoes back after waking. But it does not know when its backlog ends, and a partition that heals leaves one too.

## Do the moves make the tail?

Two suspicions were left: that the warier forecast had taken a hot shard's p99 from 95 ms to 410, and that moves made the tail at half of saturation. [A trial build](the-tail-moves.patch) chose its judge by a variable.
`benchmarks/machines.sh` ran each in turns on a quiet machine, with 8 nodes of one core, five anchors and a fleet of 18,000. They saturated at 90,000/s. Each figure is the p99 of one run of 14 s, in ms. No answer was wrong.

| Load | Stopped in bursts | As shipped | Before the warier forecast | No node is ever slow |
|---|---|--:|--:|--:|
| 30,000/s, half of it on two shards of one node | Nothing | 29 | 29 | 29 |
| | An anchor, for 40 to 45% of its time | 28, 29 | 28, 29 | |
| | Each node in turn, for 15 to 40% of 3 s | 109, 56 | 55, 67 | 49 |
| 45,000/s, even | Nothing | 29, and no move | | |
| | One node, for 30 to 40% | 36 | | 48 |
| | Each node in turn, as above | 45, 64 | | 44, 44 |

- **The warier forecast is not the cause.** Both forms made the same moves, and no hot shard went round by itself.
- **A move pays if the slowness lasts, and costs if it wanders.** Until its clients have followed, a shard's calls pass through the slow node and its successor. One such node held them for 35 ms, where it had taken 20 as their leader.
  Nodes that had long been well again were still on probation, so two hot shards ended on one node.

**The question for separate machines:** which of the two do real hosts do, and is the tail at half of saturation the moves', or that of the load's own machines? Every earlier run had one of those that lost 14 to 38% of its time, and we never looked at each part's p99.
Only such hosts can tell. It takes the 8 nodes of the goal, with the judges in turns.

### On separate machines, they don't

The patch on `651d0bb1` ran on 8 nodes of 4 cores, five anchors of 2, and 12 machines of 4 for the fleet of 60,000. They saturated at 178,000/s. Every run had a new cluster on the same machines, and no answer or head was wrong.
Each row is 14 s at an even load, from the seventh second of that rate, or 16 s with the hot shards. The rows of each load are in the order in which they ran. Times are in ms.

| Load | Judge | p50 / p99 | p99 of the median part of the load, and of the worst | The bare chain's p99 | Most time stolen from nodes, in % | And from the load | Handovers |
|---|---|--:|--:|--:|---|--:|--:|
| 60,000/s | As shipped | 15.4 / 44 | 41, 61 | 54 | 44, 14, 8 | 26 | 1 |
| | None | 15.9 / 209 | 44, **778** | 26 | 15, 12, 11 | 54 | 0 |
| 88,000/s | None | 16.5 / 44 | 43, 47 | 24 | 17, 14, 4 | 14 | 0 |
| | As shipped | 20.7 / 66 | 53, 98 | 41 | 41, 17, 15 | 33 | 2 |
| | Only at twice the delay | 16.3 / 89 | 38, **196** | 92 | 9, 7, 6 | 53 | 0 |
| | As shipped | 18.8 / 47 | 46, 51 | 19 | 8, 6, 6 | 24 | 0 |
| | None | 19.7 / 124 | 125, 135 | 183 | 63, 16, 16 | 22 | 2, of a stuck leader |
| | None | 23.0 / 326 | 326, 331 | 176 | 59, 44, 28 | 38 | 0 |
| | As shipped | 17.2 / 55 | 40, **105** | 24 | 26, 8, 7 | 37 | 0 |
| | As shipped | 19.7 / 89 | 66, **150** | 43 | 51, 40, 14 | 40 | 3 |
| | None | 17.5 / 89 | 46, **186** | 30 | 16, 16, 6 | 33 | 0 |
| 30,000/s, with the hot shards | As shipped | 14.2 / 56 | 48, 89 | 112 | 49, 8, 8 | 49 | 15 |
| | Before the warier forecast | 15.9 / 65 | 54, 105 | 27 | 16, 14, 13 | 58 | 11 |
| | None | 17.0 / 198 | 194, 221 | 62 | 41, 29, 20 | 54 | 3 |
| | Before the warier forecast | 16.1 / 50 | 46, 68 | 36 | 37, 25, 18 | 24 | 4 |
| | As shipped | 18.2 / 51 | 48, 72 | 35 | 43, 29, 16 | 21 | 12 |

The hot rows count the handovers of the 3 s of warm-up too. A node that was slow before a step had given way by then.

- **The moves cut the tail.** Beside nodes that lost 40% or more, p99 was 44 to 89 ms with them, and 124 to 326 without. The 14 to 36 moves that we had counted were of whole runs, with their set-up, busy loops and saturation. A step at an even load had 0 to 3.
- **The load's own machines make much of the rest.** In five runs one of them lost a third or more of its time, and its part had 2 to 18 times the median part's p99. A twelfth of the calls is enough to set the whole figure.
  Where no node lost over 26%, the median part had 38 to 46 ms at 88,000/s.
- **The 410 ms did not come back,** with either forecast. We put it down to that run's hosts.
- **So no rule changed.** Each wider margin keeps a slow node longer, and that costs far more here than a needless move did on one machine. The one run at twice the delay met no slow node, and decides nothing.

Two things are left. A slow node often gives all of its shards to one peer, five at once in one run, since the choice of a successor does not count the handovers that have just begun. The rule for load then moves some on.
And with the hot shards, the set-up took 24 to 35 s in place of 10, since half of the fleet makes its first handshake with one node. Four runs were lost to that.

## Release 0.6 beside 0.5

**The question:** the goals for separate machines need three runs of the final code, in turns with 0.5 on the same hosts. Does it serve more within 50 ms, and is any figure worse? That takes the goal's 8 nodes.

`152375f3` and 0.5 took three turns each on the same 25 machines: 8 nodes of 4 cores, five anchors of 2, and 12 of 4 for the fleet of 60,000. The MTU was 60,000. Every run had a new cluster, and no answer or head was wrong.
These hosts were calmer and quicker than the earlier ones, whose bare chain had a median of 10 ms where these had 7. So compare only the two releases.

One run took the first seven rows in turn, as steps of 5 to 12 s. Saturation, for 7 s, and the hot shards, for 16 s with 16 shards, had runs of their own. Each busy loop takes one core, and its row counts from 2 s on.
Cells are p50 / p99 in ms, with the bare chain's p99 in brackets.

| Commits/s | 0.6, run 1 | Run 2 | Run 3 | 0.5, run 1 | Run 2 | Run 3 |
|---|--:|--:|--:|--:|--:|--:|
| 200 | 8.1 / 144 (139) | 8.0 / 17 (12) | 7.9 / 14 (10) | 9.5 / 15 (12) | 10.2 / 19 (12) | 10.2 / 24 (14) |
| 20,000 | 10.4 / 73 (365) | 10.0 / 23 (15) | 10.3 / 22 (14) | 16.8 / 41 (15) | 17.0 / 36 (14) | 16.3 / 43 (15) |
| 94,000, its first 6 s | 23.7 / 84 (100) | 21.2 / 75 (25) | 20.4 / 66 (22) | 32.8 / 92 (40) | 33.3 / 161 (80) | 31.0 / 500 (106) |
| And the next 12 | 18.8 / 58 (83) | 17.2 / 39 (17) | 18.4 / 56 (23) | 28.4 / 83 (39) | 29.2 / 78 (35) | 32.4 / 233 (62) |
| 30,000 | 10.8 / 18 (40) | 9.9 / 15 (20) | 10.3 / 19 (15) | 17.9 / 48 (17) | 17.4 / 37 (16) | 16.8 / 42 (17) |
| With two loops on an anchor | 11.1 / 21 (27) | 10.6 / 19 (20) | 10.8 / 19 (17) | 18.7 / 41 (15) | 17.7 / 32 (13) | 17.4 / 35 (16) |
| With four on a node | 11.1 / 25 (25) | 10.5 / 23 (27) | 10.5 / 20 (19) | 18.3 / 49 (24) | 17.9 / 42 (23) | 17.7 / 88 (28) |
| Half of it on one node's two shards | 12.4 / 25 (14) | 12.5 / 38 (14) | 12.2 / 26 (17) | 21.5 / 71 (14) | 21.8 / 49 (16) | 21.1 / 48 (14) |
| Saturated | 185,000 | 192,000 | 163,000 | 155,000 | 157,000 | 145,000 |

94,000/s is half of 0.6's saturation in its first two runs, and 60% of 0.5's. In 0.6's third run, the node with the loops had given way before they began.
0.5's load can't make hot shards, so there 0.6's made them, over TLS. The hot node ran out of open files in at least one of those runs, and turned clients away.

The next table lists each machine that lost 5% or more of its time to its host. `n` is a node, `a` an anchor and `l` a machine of the load.

| Step | 0.6, run 1 | Run 2 | Run 3 | 0.5, run 1 | Run 2 | Run 3 |
|---|---|---|---|---|---|---|
| 200 | n4 62 | n4 5, a1 5 | a1 59, l5 5 | a1 45 | n4 10, a1 12, l8 7 | n1 10, n3 16 |
| 20,000 | n4 68, l8 38 | n4 15, a1 9 | n4 9, a1 29, l5 10, l8 7 | n4 16, a1 29, l8 5 | n4 10, l8 18 | n1 14, n3 11, l8 10, l11 9 |
| 94,000, from 6 s on | n4 48, a1 30 | n4 18, a1 13 | n3 18, n4 10, l8 7 | n4 12, a1 23, l8 11 | n4 8, l8 10 | n1 15, n3 17, l5 8, l8 15, l11 10 |
| 30,000 | n4 47, a1 46, l8 5 | n4 33, a1 7, l8 8 | n3 28, l8 7, l9 5 | n4 14, a1 33, l8 33 | n4 9, a1 6, l8 14 | n1 20, l5 15, l8 15, l11 5 |
| Loops on a2 | n4 36, a1 26, a2 8, l8 8 | n4 32, a1 35, a2 11, l8 28 | n3 26, a2 6, l8 6 | n4 10, a1 59, l8 9 | n4 5, a1 10, l8 7 | n1 19, l5 5, l8 21, l11 7 |
| Loops on n3 | n3 8, n4 27, a1 16, l8 24 | n3 8, n4 28, a1 12, l8 15, l9 8 | n3 10 | n3 11, n4 13, a1 66 | n3 9, n4 5, a1 12, l5 18, l8 18 | n1 25, n3 11, l5 16, l8 33, l11 12 |
| Hot shards | n1 7, l5 7 | n1 9, a2 15, l7 29 | n1 8, n3 6, l7 13, l8 7 | a2 29, l5 8, l7 27 | n1 5, l7 8 | a2 24, a3 5, l7 12, l11 11 |
| Saturated | n3 6, n7 5, l9 7 | None | n1 35, n3 5, n5 8, l5 9, l8 12, l11 10 | None | None | n1 13, a2 6, l5 8, l8 6, l11 8 |

| Goal | Outcome |
|---|---|
| At 20,000/s, p50 within 1.25 times the idle cluster's | **Missed** narrowly: 1.28, 1.25 and 1.30. 0.5 had 1.6 to 1.8. |
| p99 within 30 ms there | Met in two runs, and **missed** in one. There a node that had given way lost 68% of its time, and a machine of the load 38%. Eight of the load's twelve parts had 22 to 26 ms. |
| p99 under 50 ms at half of saturation | **Missed** in two runs of three, by 6 and 8 ms, and in the first 6 s of all three. 0.5 had 78 to 233 at that rate. |
| The idle p50 and the saturation are no worse than 0.5's | Met in each turn. They were 15 to 23% and 13 to 23% better. |
| Beside a slow anchor or node, p99 under 50 ms and within 1.5 times the calm run's | The 50 ms were met in every second. The ratios were 1.0 to 1.2 for the anchor, and 1.42, **1.503** and 1.04 for the node, which gave way after 1.0 and 1.1 s. |
| The same with hot shards | p99 was under 50 ms in all three. In the second, four single seconds were not, and one part of the load had 198 ms where the others had 24 to 27. Beside the calm steps, which had 8 shards, the ratios were 1.4, **2.5** and 1.4. |

**Not measured again:** 4 and 16 nodes, and hosts that have both a node and an anchor.
**Not traced:** why the first 6 s after a jump from 20,000/s to 94,000 are slow, even on calm hosts. They had at most one handover.
