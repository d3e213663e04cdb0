# An overload from a fleet, on the event loops

**A loop reads other nodes in every turn. While it is behind, handshakes and invitations give way, and long turns stretch the node's time-outs.**

## The problem

The byte budget and the wait for followers had been built for an overload, but no run offered one from a fleet.
The fault run `overload` now doubles the load four times. With 15,000 clients and the servers on two cores, the rate fell to a quarter as the load rose, and calls waited up to 13 s.

We built with counters, and read them for each second.

- **Forwarded calls starved**, at a few hundred a second. A loop reads its ready connections in rotation, so another node's connection, with a third of the fleet behind it, got one read among 5,000.
  Its pings waited as long, and that node answered that the shards had no leader. No leader had changed.
- **Handshakes took the cores.** A rotation lasts longer than a client waits for a pong, so most clients dialed another node. Nodes also went on inviting 1,000 clients a second to move.

The simulator can't show either. It has a handful of clients, and its processors cost nothing.

## What we tried

Each row is one run on a shared machine, and adds to the last. The load offered is 6,000, 12,000, 24,000, 48,000 and 48,000 calls/s, for 3 s each.

| Change | Verdicts a second, thousands | Longest wait |
|---|---|--:|
| Before | 6.0, 8.1, 4.6, 15.6, 18.3 | 9.8 s |
| Before, with the counters | 5.3, 4.1, 2.3, 4.9, 12.3 | 13.5 s |
| Nodes are read in every turn. Handshakes give way for 100 ms after a loop was behind. | 5.9, 11.2, 9.5, 4.6, 12.4 | 6.7 s |
| They give way until that loop has caught up | 5.7, 11.8, 14.7, 20.2, 16.4 | 2.4 s |
| Long turns stretch the time-outs | 5.9, 11.8, 12.5, 10.5, 16.2 | 2.8 s |

The third row failed because a starved loop's turn took longer than the 100 ms. No follower left its group in any run.
In the last two, the queue was gone 1 to 2 s after the load fell back. p99 was then 21 to 64 ms in each second, against 31 and 57 before the overload.

A client that dials keeps its old connection, and hangs up when that answers. So a handshake that waits usually costs the node nothing.
The price is that a client with no connection also gets in slowly, at 100 a second on a small node, for as long as the overload lasts.

With `ledgerlock bench`, 30,000 clients and servers on four cores, the peak was 43,000 commits/s. Offered 80,000 at once, they made 22,000 to 30,000 for five seconds, and then 32,000 to 36,000.
The servers held 2.1 GiB in both runs. So the onset still costs too much: every client pings, and many dial, until each has seen a slow reply.

## `rotation-storm` on five cores still fails

Its 60,000 clients share the cores with the servers, which get a seventh of them. On our busy machine those cores made 5,000 to 10,000 commits/s at best, of the 20,000 offered.

| Change | Rate once the clients doubt their nodes | |
|---|--:|---|
| The changes above | 300 to 1,300/s | The kernel's search for free ports takes 44% of the cores. |
| The run gives its appliances many source addresses, as real ones have | 1,300 to 6,000/s | Nodes take each other for silent. Their timers are on time, so nothing had stretched. |
| Long turns stretch the time-outs | 1,800 to 6,600/s | No shard is called leaderless any more. |

We stopped each run 75 s after its start, 18 to 29 s into the first rotation, which had not ended.
What remains is the clients' own dials. A node needs many seconds for one rotation through 10,000 ready connections, and no client waits that long for a pong.
A node that answered pings ahead of its queue would have to read every connection first, which is most of the cost. We did not try that.
