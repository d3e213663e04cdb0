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
