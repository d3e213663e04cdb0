# The return of 900,000 appliances

## The question

After an outage, with one of three sites still down, do 99% of 900,000 appliances have a verified head and their pending verdicts within 60 s?

One machine can't answer that. It [holds 90,000](signs-of-life.md), whose clients take more of its cores than the servers do, and its lost site answers with resets in place of silence.
The smallest cluster that can has the target's servers, 24 machines of 8 cores in three sites, with 18 anchors, and 30 machines of 8 cores for the appliances.

A process there may open only 20,000 files, so each machine ran four nodes, and the cluster had 96 shards. The appliances' state directories were on tmpfs. Each run had new machines.

## The first run, of `b19d4fda`

**It failed, since `status` got no answer three times.** 99.67% were back within 60 s, and no answer was wrong.

We had expected the handshakes' processor time to be the limit. But the servers' machines were 30 to 50% idle. On the one that we watched, the farm's tunnel, which has one thread, took 95% of a core for the first 30 s.
So packets were the limit. Lost ones made clients dial again, nodes call themselves slow 130 times, and replicas leave their groups 414 times, restarts included. The nodes' hosts took 3 to 24% of their time.

```
10s measure
    everyone:                    2010 verdicts/s, 0 closed, p50 36.5 ms, p99 105.7 ms, max 1380.2 ms
20s power-off
    everyone else:               3 verdicts/s, 0 closed, p50 79.2 ms, p99 455.3 ms, max 455.3 ms
    their slowest second:        p50 79.2 ms, p99 455.3 ms, max 455.3 ms
35s stop ...
38s start ...
55s rotate
60s rotate
70s power-on
    new commits:                 1930 verdicts/s, 3736 closed, p50 42.3 ms, p99 12661.6 ms, max 55022.3 ms
    a head and every verdict:    99.67% of 900000 within 1m0s, p50 14224.0 ms, p99 56808.0 ms, max 74688.0 ms
    for each appliance:          1.41 connections, 1.41 handshakes
    processor time for each:     2.87 ms of the nodes', 4.16 ms of its own
    status, on a new connection: 10 answers, each from 54 nodes or more, p50 1502.9 ms, p99 9612.8 ms, max 9612.8 ms
    the largest node:            704 MiB, with 16640 connections
150s start ...
    connections of a node:       457 to 13535 on 96 nodes by the next step, and not spread out
    everyone:                    2002 verdicts/s, 87 closed, p50 30.5 ms, p99 96.7 ms, max 6548.0 ms
    their slowest second:        p50 38.3 ms, p99 689.9 ms, max 2393.6 ms
1745568 versions that the audit read
900000 objects, 1745568 versions, 7783186 calls, 2100312 unknown, 1745568 committed, 172641 closed, 160520 not sent, 3604145 answered
Error: 70s power-on: status got no answer 3 times
```

## The second run, of `972f0722`

The question: do the fixes hold there? What congested that network does not exist on loopback.

A status now answers with what it has, a full node refuses before the handshake, and a client starts no second handshake while TCP retries the first. A slow node keeps its clients while its peers are crowded.
Fewer shards would probably have saved packets too, but we kept the workload as it was.

**It passed,** and p99 fell from 57 to 31 s. The hosts were kinder too, and took 1 to 22%, so the gain is not the fixes' alone. One machine sent 4.2 million segments in the minute of the return, and 8% more as retransmissions.
The connections did not spread out. 66 of the 96 nodes had called themselves slow at some time, and such a node got no clients back for ten minutes.

```
10s measure
    everyone:                    1997 verdicts/s, 0 closed, p50 38.1 ms, p99 103.4 ms, max 4342.1 ms
20s power-off
    everyone else:               4 verdicts/s, 0 closed, p50 86.6 ms, p99 529.9 ms, max 529.9 ms
    their slowest second:        p50 86.6 ms, p99 529.9 ms, max 529.9 ms
35s stop ...
38s start ...
55s rotate
60s rotate
70s power-on
    new commits:                 1914 verdicts/s, 562 closed, p50 25.2 ms, p99 9605.5 ms, max 34387.5 ms
    a head and every verdict:    100.00% of 900000 within 1m0s, p50 10131.0 ms, p99 31374.0 ms, max 57119.0 ms
    for each appliance:          1.23 connections, 1.23 handshakes, of which 0.11 ended unanswered and 0.12 later
    processor time for each:     2.14 ms of the nodes', 2.95 ms of its own
    status, on a new connection: 10 answers, each from 62 nodes or more, p50 5023.4 ms, p99 8915.2 ms, max 8915.2 ms
    the largest node:            645 MiB, with 11231 connections
150s start ...
    connections of a node:       295 to 13469 on 96 nodes by the next step; without the 66 that have been slow, 8959 to 13244, so not spread out
    everyone:                    1998 verdicts/s, 0 closed, p50 28.4 ms, p99 63.2 ms, max 2178.0 ms
    their slowest second:        p50 28.8 ms, p99 656.4 ms, max 2024.7 ms
1716163 versions that the audit read
900000 objects, 1716163 versions, 6175737 calls, 547620 unknown, 1716163 committed, 164358 closed, 147033 not sent, 3600563 answered
Every promise was kept.
```

## The third run, of `e9092237`

The question: do the connections spread out now? A slow node keeps its clients until 5 s after any crowd, and is left empty only if it sends them away twice in ten minutes.

**It passed,** with 1.19 handshakes each, on hosts that took 2 to 27%. The slowest appliance took 76 s, which is worse than before.
**The connections still did not spread out within the two minutes.** The emptiest nodes were among the 50 that had called themselves slow. The others had 7,749 to 12,223, around a mean of 9,400.
We stopped there. A node that is really starved should not get its clients back, and these hosts can't tell us how many of the 50 were.

```
10s measure
    everyone:                    2003 verdicts/s, 0 closed, p50 36.0 ms, p99 103.0 ms, max 4679.3 ms
20s power-off
    everyone else:               2 verdicts/s, 0 closed, p50 79.8 ms, p99 385.7 ms, max 385.7 ms
    their slowest second:        p50 79.8 ms, p99 385.7 ms, max 385.7 ms
35s stop ...
38s start ...
55s rotate
60s rotate
70s power-on
    new commits:                 1898 verdicts/s, 98 closed, p50 27.2 ms, p99 6942.1 ms, max 17466.2 ms
    a head and every verdict:    99.97% of 900000 within 1m0s, p50 9983.0 ms, p99 25558.0 ms, max 75632.0 ms
    for each appliance:          1.19 connections, 1.19 handshakes, of which 0.04 ended unanswered and 0.15 later
    processor time for each:     2.42 ms of the nodes', 3.03 ms of its own
    status, on a new connection: 22 answers, each from 61 nodes or more, p50 1440.7 ms, p99 6579.5 ms, max 6579.5 ms
    the largest node:            811 MiB, with 12584 connections
150s start ...
    connections of a node:       831 to 12636 by the next step, with 96 nodes answering, and not spread out
    without the 50 once slow:    7749 to 12223 by the next step, with 96 nodes answering, and not spread out
    everyone:                    1999 verdicts/s, 0 closed, p50 28.2 ms, p99 67.7 ms, max 2378.9 ms
    their slowest second:        p50 30.9 ms, p99 357.1 ms, max 1070.5 ms
1713958 versions that the audit read
900000 objects, 1713958 versions, 6064643 calls, 443351 unknown, 1713958 committed, 162666 closed, 144570 not sent, 3600098 answered
Every promise was kept.
```

## With datagrams and watches, on twelve hosts

The question: on 12 hosts of 8 cores, anchors included, with one of three sites silent, do 99% of 900,000 appliances have a verified head and their verdicts within 20 s, and all their watches within 3 minutes?
One machine holds a tenth of them, and has no limit on packets. A rehearsal has a quarter of the hosts and of the fleet, so that each host has its full load.

The rehearsals collapsed, which led to [a change of the clients' timers](a-crowd-on-a-full-network.md). Three tries at full size then never reached the return:

| Try | What happened |
|---|---|
| 1 | The set-up was too slow for its two minutes, at 700 appliances a second for each host. With 96 nodes and 73 machines a host's tunnel was full at 72,000 to 89,000 packets a second. On one host, 27,000 were the clients', 19,000 the anchors', and 37,000 went between nodes. |
| 2 | No ticket key was made, and the connected watchers then took the cluster down. [Both are fixed.](a-crowd-on-a-full-network.md#at-full-size) |
| 3 | The tunnels were still delivering the second try's packets, minutes later. |

The fourth try collapsed in the return. The question for a fifth: is that the 96 processes' doing, or do twelve nodes, one on each host, fare no better? They have files for no watches, so it has none.

## Where the time went

Both runs are of `922ec2a2`, with counters added to the clients, at an MTU of 1,500. The appliances were at their leaders before the outage. Each run had new machines, and each figure is one run.

| | Twelve nodes, no watches, 2,000 commits/s | 96 nodes, with watches, 200 commits/s |
|---|---|---|
| **Time for 99% of the heads and verdicts** | **10.2 s** | **Never.** We stopped after 80 s, with 27% back. |
| The limit | 3.5 s | 8 s, and about 35 s more for the watches |
| How that is counted | A host has 112,500 appliances, and passes about 100,000 packets a second. Each needs 1.2 calls, and a third need a probe: 3.1 packets. The nodes' processors would need about 1 s. | Each needs 3.2 calls, so 7.1 packets. A watch's connection takes about 30. |
| Programs ran: half, 90%, the last | 1.0, 3.1, 8.8 s | 1.2, 4.5, 17.4 s |
| Pending verdicts | 3.7, 6.6, 16.4 s | Most got none. |
| Heads, with every verdict | 3.9, 6.8, 16.6 s | Of the 27%: 4.7, 9.6, 26.3 s |
| Watches' connections | | Of 16%: 20, 44, 82 s |
| The eight hosts, in the first 8 or 10 s: nodes and anchors | 30 to 40% | 48 to 53% |
| Sending: the kernel and the tunnel | 18 to 28% | 26 to 30% |
| Waiting for the disk | 1 to 4% | 0 to 2% |
| Idle, while the tunnel's one thread was full on the host that we read | 30 to 43% | 14 to 23% |
| Stolen | Under 1%, but 15% on one host | 0.6 to 2.9% |
| A host's packets a second, and TCP's retransmissions | 56,000 to 127,000; at most 281 | 88,000 to 121,000; 2,000 to 2,900, and later 14,000 |
| The fleet's 240 cores: busy, and stolen on average and at most | 77%; 6%, 16% | 87%; 9%, 24% |
| Datagrams that an appliance sent | 2.8 | 31 |
| `status`, with a limit of 10 s | Six answers, from every live node, within 6.4 s | Seven, at the limit, from as few as 8 nodes |
| The check | The audit read all 1,375,685 versions, and found no violation. | No wrong answer, but no audit. 110,146 calls or IDs were left without an end. |

**The run with twelve nodes meets the goal, at three times the limit.** Its report still failed, since a node held 1,152 MiB, where the drill allows 1,024.
The load itself needs 5.7 s of its cores, so real appliances would come faster. Three appliances in four probed their node, which only waited in the same queue. Those probes and the copies after them were over half of all datagrams.
The last 1% were more often in doubt (36%, against 20% of all), had more often tried another node (40%, 26%), and a quarter of them were in one shard of twelve. We did not trace that shard to the host with the stolen time.

**With watches, the first 4 s brought more than the tunnels could pass.** They drop little, and queue for many seconds. From the 40th second on, most replies that an appliance got were for a socket or a call that it had given up.
A client learns of congestion only from an answer that it still expects, so most never did. They probed as if they were cut off, 0.2 times a second each, and TCP repeated their dials. We think that this alone kept the queues full.
The second column differs in two ways at once, so it does not say whether twelve nodes with enough files would carry the watches.

### What stands in the way

- **A late reply must count.** An authentic one with a forgotten tag is thrown away, since it may be a replay. It could still be taken as a sign of congestion, and a probe's socket could stay open for longer. The longest gap of 7 s may need to grow too.
- **The first seconds should have fewer packets.** A watch's first read repeats the application's, and its time to connect could come with that read. A client that has just started could wait longer than 200 ms before it probes.
- **The farm.** Its tunnel passes far fewer packets than a server's own card would, and its limit on files forces 96 nodes, whose links to each other share nothing.

## With clients that double their waits

The question: does [that change](deep-queues.md) end the collapse of 900,000 watching appliances on 96 nodes? Its model has 10,000 on loopback, and only these hosts have the tunnels that collapsed. It takes the same 73 machines, for one run.

**The collapse now ends, but the run failed.** It was of `152375f3`, whose product is release 0.6, at 200 commits/s. The fleet had no added delay. The eight live hosts lost up to 9% of their time, and the fleet's machines 5% at the median and 57% at worst.

| | Goal | Before | Now |
|---|---|---|---|
| A head and every verdict | 99% in 20 s | 27% after 80 s, when we stopped | **Missed:** 36% in 20 s, 99% in 131 s, and all in 154 s |
| A connection for every watch | 3 minutes | 16% by then | **Missed:** 59%. The nodes had 865,000 connections after 4.5 minutes. |
| `status` always answers | | From as few as 8 nodes | **Missed:** once it did not |
| A node's memory | 1 GiB, besides connections | 0.7 GiB | **Missed:** 1.17 GiB, with 5,297 connections |
| Healthy 30 s after the end | | Not reached | **Missed.** It was healthy when we next looked, 3.5 minutes after the end. |
| No caller waits for 30 s after the end | | Not reached | **Missed** for 177 objects, whose callers waited up to 40 s |
| The audit | | None | It read all 1,154,749 versions. No answer was wrong, and every watch showed its last commit. |

- **A third came back within 20 s, and half only after 81.** In between, nodes lost their anchors. Each host's tunnel was full, at 85,000 to 155,000 packets a second, and the hosts were a quarter idle.
- **Backing off is not enough to keep the packets few.** Until the last had its head, an appliance sent 33 datagrams and got 15 answers, where its return needs about three of each. We did not count what those calls were.
- **The lost site's return was a second crowd.** 365,000 watches still lacked a connection, and the fleet made 724,000 handshakes in that minute. Nodes lost their anchors again, and new commits had a p99 of 41 s. We take that for the cause of the last two misses.
- The old run was stopped after 80 s, about when this one began to recover. So these two runs alone do not show that the old build would never have.

Each of the 360 processes also reported its late watches. The report is without those lines, and without its examples of the waits.

```
5s measure
    everyone:                    206 verdicts/s, 0 closed, p50 32.6 ms, p99 81.2 ms, max 125.7 ms
    all requests:                100.0% of 400456 answers came by datagram, for 410582 datagrams sent; 0 handshakes
15s power-off
    everyone else:               143 verdicts/s, 0 closed, p50 665.7 ms, p99 5646.9 ms, max 7849.2 ms
    their slowest second:        p50 36.0 ms, p99 6990.7 ms, max 7849.2 ms
    all requests:                99.5% of 614624 answers came by datagram, for 3803779 datagrams sent; 5709 handshakes
25s stop ...
    everyone:                    0 verdicts/s, 0 closed, no samples
    all requests:                0.0% of 0 answers came by datagram, for 0 datagrams sent; 0 handshakes
28s start ...
    everyone:                    0 verdicts/s, 0 closed, no samples
    all requests:                0.0% of 0 answers came by datagram, for 0 datagrams sent; 0 handshakes
42s rotate
    everyone:                    0 verdicts/s, 0 closed, no samples
    all requests:                0.0% of 0 answers came by datagram, for 0 datagrams sent; 0 handshakes
46s rotate
    everyone:                    0 verdicts/s, 0 closed, no samples
    all requests:                0.0% of 0 answers came by datagram, for 0 datagrams sent; 0 handshakes
50s power-on
    new commits:                 232 verdicts/s, 7844 closed, p50 741.6 ms, p99 35917.3 ms, max 110657.0 ms
    their programs ran:          half after 0.9 s, 90% after 2.7 s, 99% after 5.8 s, the last after 13.5 s
    pending verdicts:            180065; half after 76.0 s, 90% after 93.6 s, 99% after 127.0 s, the last after 152.3 s
    a head and every verdict:    323329 (35.93%) of 900000 within 20s; half after 81.3 s, 90% after 95.9 s, 99% after 130.6 s, the last after 154.1 s
      the last 1%:               20% were in doubt (20% of all), 91% tried several nodes for their heads (68% of all), 52% dialed before those (43% of all), 23% are in shard 80 (1% of all), 1% are in the part from number 177500 (0% of all)
      for each appliance:        0.84 connections, 0.76 handshakes, of which 0.06 ended unanswered and 0.24 later
      their requests:            94.2% of 13740501 answers came by datagram, for 29780949 datagrams sent
      processor time for each:   4.38 ms of the nodes', 14.78 ms of its own
    a connection for the watch:  535431 (59.49%) of 900000 within 3m0s; half after 82.2 s, 90% after 169.9 s, 99% after 179.1 s, the last after 180.0 s
      the last 1%:               20% were in doubt (20% of all), 77% tried several nodes for their heads (68% of all), 37% dialed before those (43% of all), 2% are in shard 18 (1% of all), 12% are in the part from number 245000 (0% of all)
      for each appliance:        0.19 connections, 0.19 handshakes, of which 0.00 ended unanswered and 0.05 later
      their requests:            96.5% of 4380680 answers came by datagram, for 4809350 datagrams sent
      processor time for each:   0.98 ms of the nodes', 3.04 ms of its own
    status, on a new connection: 24 answers, each from 8 nodes or more, p50 5328.7 ms, p99 10027.6 ms, max 10027.6 ms
    the largest node:            1197 MiB, with 5297 connections
    all requests:                94.8% of 18121234 answers came by datagram, for 34590360 datagrams sent; 848400 handshakes
230s start ...
    connections of a node:       2320 to 15770 by the next step, with 96 nodes answering, and not spread out
    without the 95 once slow:    6718 to 6718 by the next step, with 96 nodes answering, and spread out after 6 s
    everyone:                    256 verdicts/s, 3058 closed, p50 559.9 ms, p99 41065.9 ms, max 59351.7 ms
    their slowest second:        p50 259.2 ms, p99 49254.6 ms, max 58971.2 ms
    all requests:                86.6% of 4393149 answers came by datagram, for 6853596 datagrams sent; 723857 handshakes
in the whole timetable: 93.5% of 23529463 answers came by datagram, for 45658317 datagrams sent; 1577966 handshakes
1154749 versions that the audit read
900000 objects, 1154749 versions, 11846741 calls, 5076387 unknown, 1154749 committed, 141435 closed, 41783 not sent, 5432387 answered
Error: admin.digest: "290s end: the cluster is not healthy\nno reply yet, and the node says \"shard 45 has no leader that node 13 can reach\": context deadline exceeded"
50s power-on: 364569 watches were not back within 3m0s
status got no answer 1 times
node-35 passed its memory budget
the history breaks promises:
177 against "every call and every UNKNOWN ends once faults stop"
```

## With watches that need no connection

The question: with [leases](watches-by-lease.md), do twelve nodes on twelve hosts carry 900,000 watches, and bring 99% of the heads and verdicts back within 20 s? Does the lost site's return then stall anybody?
One machine holds a ninetieth of that fleet behind a model of the tunnels. It takes the same 73 machines.

Each figure is one run, at 2,000 commits/s. The first two had release 0.6's policy of tries, and shared their machines, of which three live hosts lost 20 to 34% of their time.

| | The first run | The second, with watches before the outage too |
|---|---|---|
| **Time for 99% of the heads and verdicts** | **22.9 s** | **17.2 to 19.9 s,** in each of the 360 processes |
| The limit | 5.7 s: a host has 112,500 appliances, each needs 5.1 packets, and it passes 100,000 a second | The same |
| Programs ran: half, 90%, the last | 1.1, 3.7, 14.9 s | |
| Pending verdicts | 7.6, 18.7, 27.2 s | |
| Heads, with every verdict | 8.6, 20.1, 35.2 s | 6, 15, 22 s, in two processes |
| Watches that a node held | 8.3, 18.7, 31.1 s | The same |
| For each appliance: answers, datagrams sent, handshakes | 3.9, 7.3, 0.08 | 3.5, 6.3, 0.07 |
| The live hosts in the first 10 s: nodes and anchors | 37 to 49% | 32 to 49%, on four hosts |
| Sending: the kernel and the tunnel | 14 to 28% | 14 to 27% |
| Waiting for the disk; idle; stolen | 1 to 3%; 13 to 26%; 2 to 34% | 1 to 3%; 18 to 37%; 2 to 35% |
| A host's packets a second | 63,000 to 152,000 | 52,000 to 153,000 |
| The largest node | 3.0 GiB, which **misses** its budget | 2.4 GiB |
| `status` | **Missed:** it once got no answer, and else took up to 5.5 s | |
| The site's return: p99, in the worst second, and the slowest call | 87, 262 and 521 ms | |
| The check | The audit read all 1,599,178 versions, and every watch showed its last commit. | None: we added [an emergency rotation](handshakes-after-an-emergency.md), which the cluster did not get over. |

In the first run 63% of the last 1% were in one shard of twelve. The two fleet machines that we read had no idle time in those 10 s.
An appliance needs 2.2 answers. We take the rest for the reads with which watches joined their leases again, after their clients had followed a leader or given up after 5 s.

## With leases, one bucket and credits

The question: does that hold with [the new policy of tries](one-bucket.md), and does the cluster now get over an emergency rotation? These five runs shared another set of 73 machines, and had watches before the outage too.

**The goal of 20 s is missed: 99% took 26.2 s by default, and 20.7 s with `packets_per_second` set. Every watch was back within a minute, and no answer was wrong.**

The first builds were far worse than release 0.6's policy had been.

| Build | Depth | 99% after | Answers for each appliance |
|---|--:|--:|--:|
| `29e8f0c6`, with the bucket | 1 | 57 s | 8.7 |
| With credits, and [a lease that causes no move](watches-by-lease.md#wrong-guesses) | 1 | 58 to 60 s, in six processes; no audit | 10 |
| The same, with `packets_per_second = 1200000` | 0 | 25.1 s | 3.5 |
| `41d87427`, in which a client asks its own node before it moves | 1 | 26.2 s | 4.0 |
| The same, with that setting | 0 | 20.7 s | 3.1 |

A client with an empty bucket probed another node, and moved on its pong. So any call that was slower than a gap went round the nodes. The first two runs ended soon after the lost site was back, and may not have ended without it.

| `41d87427`, one run each | By default | With the setting |
|---|---|---|
| **Time for 99% of the heads and verdicts** | **26.2 s** | **20.7 s** |
| The limit, as above | 5.7 s | 5.7 s |
| Programs ran: half, 90%, the last | 1.1, 3.8, 11.6 s | 1.2, 3.5, 17.6 s |
| Pending verdicts | 6.0, 20.3, 51.3 s | 5.0, 14.1, 54.9 s |
| Heads, with every verdict | 5.5, 20.2, 55.3 s | 6.9, 15.3, 56.7 s |
| Watches that a node first held | 5.3, 18.9, 59.2 s | 6.6, 14.7, 58.2 s |
| For each appliance: datagrams sent, and handshakes | 7.7, 0.07 | 7.0, 0.04 |
| The live hosts in the first 10 s: nodes and anchors | 36 to 51% | 33 to 45% |
| Sending: the kernel and the tunnel | 23 to 31% | 20 to 28% |
| Waiting for the disk; idle; stolen | 1 to 3%; 17 to 35%; up to 3% | 1 to 4%; 19 to 40%; up to 19% |
| A host's packets a second | 69,000 to 148,000 | 74,000 to 160,000 |
| The last 1%: had tried several nodes; had dialed | All, against 75% of the fleet; 39%, against 7% | All, against 56%; 21%, against 2% |
| Anchors lost, or replicas out of their groups, meanwhile | None. Busy nodes handed over a lead 8 times. | None, and 12 times |
| `status` | Always answered, within 8.5 s | Always, within 5.1 s |
| The largest node, which **misses** its budget | 2.7 GiB | 1.4 GiB |
| The site's return: p99, in the worst second, and the slowest call | 70 ms, 1.3 s, 2.9 s | 46 ms, 0.34 s, 0.84 s |
| The audit, and every watch's last commit | 1,381,367 versions, and no violation | 1,371,991, and none |

### What stands in the way

- **Packets still.** The hosts were a fifth to two fifths idle, at about the rate at which their tunnels were full in earlier runs. An appliance sent 7 datagrams where it needs 2.5, so over half were probes and copies.
- **Clients leave live nodes.** A third have to leave the silent site, but 56 to 75% tried several nodes. We take the rest for clients whose own node was only slow, and whose calls are then forwarded. We did not count forwarded calls.
- **The tail.** The last took 55 s in each of the last three runs. We did not trace that.
- **Memory.** The budget allows nothing for leases or for a crowd's waiting calls, and we did not measure either by itself.
- **The site's return** still slows some calls for a second or more. It brings over 120,000 handshakes, since [connections spread out](spreading-connections.md) at a pace that heeds only the cores. We did not tell their share from that of the leaders' moves.
