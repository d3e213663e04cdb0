# A crowd can run out of packets before processor time

**A returning appliance takes 18% fewer packets, and adds no handshake while TCP is still retrying its first.**

## The problem

On separate machines, the first return of 900,000 appliances took 1.41 handshakes each, and `status` got no answer three times. The nodes' machines were 30 to 50% idle, while the one thread that carries each machine's packets was full.
On one machine the same code takes 1.00. There the load is too slow to send all its dials at once, and loopback has no such limit.

## A model on one machine

We ran `fleet-return --clients 12000 --nodes 6 --rate 20` in a network namespace, with two cores for the servers and four for the load, on a busy machine.
A token bucket on loopback (`tbf` with `mpu 60000`) limits the packets a second. The servers' own packets share it, which makes it harsher than the real run.

Each cell is one run: the p99 of the return, and handshakes for each appliance. Each row adds to the last.

| Build | No limit | 30,000 a second, with a queue of 2,000 | 20,000 a second, with a queue of 10,000 |
|---|---|---|---|
| Before | 6.3 s; 1.00; 25.2 segments each | Not back after 75 s | Not run |
| Fewer packets | 6.2 s; 1.01; 20.7 segments | 9.4 s; 1.21 | Not back after 55 s |
| A handshake that TCP is retrying gets 4 s more | | | 26.9 s; 1.81, of which 0.55 left a node that had no leader |
| **A client stays for as long as it had queued** | | 7.6 s; 1.03 | Not back after 55 s |
| Retries back off by up to eight round trips (`3bc03783`, not kept) | | | All back after 31 s |

**The last column is not solved, and shows nothing about the last two rows.** It has a round trip of 1 s and drops a fifth of all packets, so shards lose their leaders. We think that the waiting clients' pings and retries then keep the network full.
A policer at 30,000 a second with no queue collapsed too, with the second row's build.

## Fewer packets

These were measured only together. The shares are counted from the protocol.

| Change | Packets saved |
|---|---|
| Each end's last flight of the handshake shares a write with its Hello | Two, and their acknowledgements |
| A node that expects a long wait sends its [signs of life](signs-of-life.md) in one write, at once | Two for each sign saved. Clients already took the number of signs for the patience, so the protocol is the same. |
| New sockets delay their acknowledgements | One or two |

The first request could share the Hello's packet too, and TCP's third packet the `ClientHello`'s. We built neither.

## What else the real runs showed

| Finding | Change |
|---|---|
| A node stretches its time-outs up to 16 times, and a status waits for 19 of them | The caller says how long it has. The node answers with what it has by then, and names the nodes that have not tested their links. |
| 24 of 64 nodes were full, and turned each client away after a whole handshake | They do so at the `ClientHello`. Counting the queue as well would refuse clients for the sake of those that have hung up. |
| Nodes that the crowd had made slow sent their clients into the others' queues | A node keeps them while most of its peers are crowded. In the second run they left just after that, so it now waits 5 s longer, and counts its own queue too. |
| A slow node sent 10,000 clients away, looked well, was [refilled](spreading-connections.md), and did it again | We first left such a node empty for ten minutes. In the second run that also kept nodes empty which had been slow once, in the storm. It now takes two spells. |

The second run took 1.23 handshakes, of which 0.11 ended unanswered and 0.12 later. Its p99 was 31 s, where the first had 57.

At 2,000 commits/s each of the 96 nodes used a quarter of a core. A shard then has 21 commits a second, so nothing is batched, and three replicas each write to nine anchors for every commit. That cause is worked out, and not measured.
