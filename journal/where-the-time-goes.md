# Where the time goes

## The question

A fleet of 60,000 commits 20,000 times a second, and more, to nodes on separate machines. How far is each commit from the least time that those machines need, and what do they do meanwhile?
One machine can't answer that: loopback has no round trip, and its processes share one clock, one disk and one host.

## The method

The fleet has its full size: 60,000 clients, each with its own identity and connection, on 8 machines of 4 cores. It commits 1 KiB of random contents, with Poisson arrivals, Zipf 0.9 and a key rotation every 5 s.
The servers are 8 nodes of 4 cores and 5 anchors of 2. All are virtual machines on shared hosts, with an MTU of 1,500, and their network is a tunnel that runs on their own cores.

Each rate is one run of 15 s. Every answer and every head was checked, and none was wrong.
Callers' times come from `ledgerlock bench`. The phases come from the servers' histograms, whose buckets are up to half as wide as their values, so those figures are interpolated. The machines' shares come from `/proc`, at both ends of a run.

**The limit is 6.3 ms.** A round trip between two idle machines took 2.2 ms, and a 4 KiB overwrite with `fdatasync` 0.41 ms.
A commit must go from the client to the leader, a follower, its anchors, the leader and the client. That is five hops, with two syncs in a row.

## Before datagrams and the new rounds

This is build `5474794b`. Times are in ms, as p50 / p90 / p99. The callers have no p90.

| Commits/s | 200 | 20,000 | 35,000 | 50,000 | 103,000, saturated |
|---|--:|--:|--:|--:|--:|
| **A caller's time** | 15 / 23 | 24 / 49 | 28 / 82 | 31 / 110 | 120 / 613 |
| Its p50, in limits | 2.4 | 3.8 | 4.4 | 5.0 | |
| Of that, inside the leader's node | 8.5 / 12 / 15 | 18 / 25 / 35 | 21 / 35 / 67 | 22 / 45 / 92 | 94 / 230 / 474 |
| Of that, until a replica's write is synced and anchored | 6.0 / 7.9 / 13 | 9.6 / 15 / 24 | 9.6 / 22 / 39 | 9.7 / 23 / 41 | 23 / 57 / 132 |
| Of that, the node's sync | 2.3 / 3.5 / 5.6 | 2.2 / 4.4 / 8.7 | 2.4 / 6.2 / 14 | 2.2 / 6.8 / 15 | 5.5 / 18 / 44 |
| And an anchor's sync | 0.4 / 1.0 / 3.8 | 0.5 / 1.2 / 3.6 | 0.4 / 0.9 / 3.0 | 0.4 / 0.8 / 4.0 | 0.5 / 1.4 / 4.5 |
| **The nodes' cores:** computing, in the node's own code | 3% | 10% | 11% | 13% | 20% |
| In the node's system calls | 2% | 7% | 8% | 9% | 14% |
| Sending, in the tunnel | 3% | 10% | 12% | 13% | 20% |
| Busy outside both processes | 4% | 19% | 21% | 22% | 21% |
| Idle, with a write to the disk under way | 3% | 5% | 5% | 5% | 3% |
| Idle, waiting for calls, a round, a peer or an anchor | 84% | 48% | 38% | 35% | 16% |
| Taken by the host | 1% | 2% | 5% | 4% | 7% |
| A node's syncs a second | 75 | 189 | 188 | 185 | 75 |
| **The eight nodes' p99:** the median node | 15 | 34 | 42 | 53 | 307 |
| The second slowest | 17 | 42 | 68 | 110 | 750 |
| The slowest | 21 | 49 | 94 | 220 | 836 |
| The time that the host took from those two | 0%, 1% | 0%, 6% | 9%, 22% | 18%, 3% | 11%, 7% |

The anchors were at most a quarter busy on average, and the load's machines at most 68%. All eight of those saw the same p99, to within 8% from 20,000/s on, so the load did not make the tail.

### What that says

- **The machines mostly wait,** so they must coordinate differently. From 20,000 to 50,000/s a node syncs 185 times a second whatever the rate, with over a third of its cores idle. A write then takes 9.6 ms, of which the two syncs and the anchors' round trip are 4.9. The leader spends another 8 to 13 ms outside that write, where the network needs 2.2.
- **A node's sync takes five times the disk's.** It is 2.3 ms even at 200/s, beside 0.4 for an anchor and for the bare overwrite. We did not trace why.
- **The last are last because of their machine.** From 35,000/s on, three nodes had syncs of 4.7 to 7.3 ms where the others had 1.4 to 3.0. They lost 3 to 22% of their time to their hosts, and kept their shards. The other five had p99s of 30 to 58 ms.
- **An idle caller spends 6.5 ms outside the node,** where one round trip is 2.2. At 200/s each client has been quiet for many rotations, so it probably asks for the key generation first. We did not trace it.
- At saturation a commit took 106 µs in the node's process, and 127 in the tunnel and elsewhere on its machine. So these machines' peak says more about their network than about Ledgerlock.

## After the new rounds

This is the build of [the one rule for rounds](one-rule-for-rounds.md#beside-release-05-on-separate-machines), with datagrams, on other machines of the same sizes. Their MTU was 60,000, the fleet ran on 14 of them, and a step lasted 5 to 12 s.
A round trip took about 3 ms there, so **the limit is about 8.3 ms.** Release 0.5 ran just before, on calmer hosts.

| Commits/s | 200 | 20,000 | 20,000, with 0.5 | 75,000 | 130,000, saturated |
|---|--:|--:|--:|--:|--:|
| **A caller's time** | 14 / 23 / 42 | 16 / 30 / 60 | 22 / 30 / 42 | 33 / 76 / 204 | |
| Its p50, in limits | 1.6 | 1.9 | 2.6 | 4.0 | |
| Of that, inside the node | 12 / 24 / 44 | 12 / 24 / 41 | 15 / 23 / 31 | 25 / 69 / 227 | 86 / 223 / 439 |
| Of that, until a replica's write is synced and anchored | 5.4 / 13 / 25 | 6.1 / 13 / 29 | 8.7 / 14 / 21 | 8.6 / 17 / 31 | 18 / 35 / 64 |
| Of that, the node's sync | 1.3 / 3.1 / 9.7 | 1.1 / 3.0 / 9.3 | 2.4 / 4.3 / 6.9 | 1.8 / 5.8 / 13 | 4.8 / 14 / 29 |
| And an anchor's sync | 0.6 / 1.0 / 1.9 | 0.5 / 0.8 / 1.6 | 0.5 / 0.8 / 1.5 | 0.4 / 0.7 / 1.7 | 0.5 / 0.8 / 1.9 |
| **The nodes' cores:** computing, in the node's own code | 5% | 15% | 9% | 20% | 25% |
| In the node's system calls | 4% | 11% | 7% | 11% | 12% |
| Sending, in the tunnel | 5% | 12% | 10% | 13% | 14% |
| Busy outside both processes | 5% | 20% | 21% | 21% | 23% |
| Idle, with a write to the disk under way | 2% | 5% | 6% | 5% | 3% |
| Idle, waiting for calls, a round, a peer or an anchor | 73% | 29% | 45% | 24% | 15% |
| Taken by the host | 6% | 8% | 2% | 5% | 8% |
| A node's syncs a second | 82 | 494 | 228 | 331 | 125 |
| **The eight nodes' p99:** the median node | 33 | 33 | 32 | 177 | 430 |
| The second slowest | 46 | 65 | 32 | 237 | 481 |
| The slowest | 72 | 73 | 33 | 470 | 494 |
| The time that the host took from those two | 0%, 36% | 7%, 38% | 2%, 1% | 18%, 9% | 28%, 6% |

- **At 20,000/s the median is within twice the limit.** A write takes 6.1 ms, of which the two syncs and the anchors' round trip are 4.6.
- **The last are still last because of their machine.** At 75,000/s they were also those of the shards that had left it, and of the nodes that then led two.

## Beside a bare chain of hops and syncs

[The latest table](the-tail.md#where-the-time-goes) has 16 nodes, and a limit that was measured on the same machines at the same time.
