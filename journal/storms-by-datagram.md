# Storms by datagram

**A cold commit costs a ninth of what it did, and a fleet returns at about 5,600 appliances a second for each server core. Callers in doubt gain little, since their own pace and their machines bound them.**

## The problem

Three figures were bound by handshakes. A cold commit cost about 1,000 µs, a fleet returned at 640 appliances a second for each core, and 12,000 callers in doubt waited over 3 s after a heal.
[Tickets](datagrams-in-the-client.md) remove the handshake. This entry has the network under them, and what those three figures became.

## The sockets

| Choice | Why, and what was not chosen |
|---|---|
| A client's socket is connected, to one node | The system then drops strangers' packets, and reports ICMP, so a killed node is left at once. One unconnected socket would serve all nodes, but only Linux reports ICMP on it. |
| A node's loop makes `recvmmsg` and `sendmmsg` itself | The batches of `x/net` go through Go's poller, which wakes a thread for each packet while the loop is busy, and allocate an address for each. We went by [that experience with TCP](../internal/shared/transport/poller_linux.go), and did not time both. |
| A loop has up to 16 sockets | Many systems cap a socket's buffer at 416 KiB, or about 180 datagrams. More sockets make up 8 MiB with no privilege and no setting. |
| The system stamps each datagram | A loop then knows how long a call has waited, which it can only estimate for a connection. |
| Nodes serve datagrams only on Linux | Elsewhere they are for development, and clients stay on TLS. |

## The figures

One run each, on a VM with 32 AMD cores and nothing else, with an MTU of 65,536, which no datagram needs. They are from before the new rule for rounds, and before the fix of `NewID` below.

| Cold commits: 12,000 isolated clients saturate 3 server cores for 5 s | A second | Server µs | Round trips to the node |
|---|--:|--:|--:|
| Datagrams (100% of answers) | 37,784 | 73 | 2.0 |
| The same build over TLS, resumed | 3,950 | 739 | 2.1, after TCP's and TLS's |
| 0.5 | 4,256 | 687 | The same |
| Valkey behind three gateways, with resumed sessions and X25519 alone | 8,946 | 333 | 1, after TCP's and TLS's |

That is 4.2 times the peer, where the goal is five. The peer's settings were not searched. A warm commit costs about 50 µs, so the `prepare` before it is the rest.
A client that trusted its predicted keys would save that, but [an emergency or a loss is on no schedule](datagrams-in-the-client.md#what-a-client-no-longer-hears).

| A fleet returns | Half | 99% | All | Handshakes each | By datagram | Nodes' core-seconds |
|---|--:|--:|--:|--:|--:|--:|
| `fleet-return`: 30,000 start, on 2 server cores, with a site down | 1.1 s | 2.6 s | 2.8 s | 0.02 | 99.4% | 4.2 |
| `watchers-return`: 24,000, on 4 cores, with nodes 90% full of dead connections: heads and verdicts | 0.75 s | 1.9 s | 4.3 s | 0.45 | 96.1% | 14.1 |
| Their watches | 16 s | 45 s | 48 s | 0.97 more | | |

The first row is 5,650 a second for each core, and the second 3,090. `status` answered throughout, within 0.9 s.
The least that the first could need is 30,000 heads at the 70 µs that a prototype's cold head took, and 6,000 resolves at 50, or 2.4 core-seconds. The nodes took 4.2, and each answer took 2.3 datagrams, which includes the probes of the third of the fleet whose node was down.
The last watches are those that kept running, and noticed their dead connection only at their next heartbeat. Meanwhile other commits had a p99 of 35 ms.
The victims of `fleet-return` had IDs without verdicts, but had not sent them (see the wrong guesses), so the nodes closed those and did not look them up. With that mended, on a busy machine, 99% of 15,000 were back in 1.5 s on two cores, or 5,040 a second for each.

| `partition-storm`: 12,000 of 60,000 in doubt, at 20,000/s | Verdicts after the heal: half, 99% | The others' worst second, p99 | Handshakes each | Core-seconds: nodes, load |
|---|--:|--:|--:|--:|
| Datagrams (99.5%) | 1.7 s, 3.4 s | 66 ms | 0.22 | 36, 112 |
| TLS | 3.0 s, 4.0 s | 139 ms | 1.02 | 44, 106 |

Both miss the goal of 1.5 s and 50 ms. The run with datagrams was its machine's first, and waited 43 core-seconds for its host. Its p99 with no fault was 85 ms, against 22.
**What bounds this is the load.** It took about 18 of its 20 cores, where the nodes took half of theirs, and the victims' processes yield to the others. The floor is the client's pace: its tries are 1.43 s apart, so that it makes at most 100 in five minutes.

So we ran a sixth of it, where the load had room: 2,000 of 10,000 in doubt, at 3,300/s, with 3 server cores and 9 for the load. The machine was busy, the runs had priority, and they took turns. This has the fix of `NewID`.

| Three runs | Verdicts after the heal, p99 | The others' worst second, p99 | With no fault, p99 | Handshakes each |
|---|---|---|---|--:|
| Datagrams (100%) | 1.39, 1.44, 0.94 s | 61, 74, 52 ms | 33, 39, 76 ms | At most 0.03 |
| TLS | 1.42, 1.02, 1.25 s | 147, 227, 283 ms | 36, 34, 34 ms | 1.00 |

The victims fare alike either way, since both wait for their next try. The others' worst second is a third as slow with datagrams.

## What each further change gave

| Change | By itself |
|---|---|
| A node that foresees a lack of room tests its quiet connections first, and gives times to connect after that test | Before, 3,000 watchers made 4.9 handshakes each in their return, of which 4.5 were turned away. With it, 24,000 made 1.4 in all, of which 0.4 were. The first run was on a busy machine. |
| `NewID` does not ask a node that was heard within 10 s | The fault scenarios made 1.8 requests for each commit, against 1.0 over TLS. They made 1.2 with it. We took it out again, since such an ID [could be below a new floor](bugs/write-just-after-a-loss-stays-unknown.md). Victims now mint their IDs before the cut. |
| An agent's polls count as contact | A wave does not excuse an agent that waits for its time to connect. A poll is recorded as a connection that the node has ended, which needed no new state. |

## Watches beside heads

`watchers-return` reached only half the rate of `fleet-return`. In a profile of the nodes in its first 2.5 s, the event loops took 23% of the time, handshakes 22%, accepting and closing 8%, and signs of life 4%. Four handshakes in five were given up.

| Cause | Change |
|---|---|
| A second's worth of watches could connect at once, and the next followed at the full pace. Where nodes share cores, each also counts them all as its own. | Only a hundred come at once, and a crowd's first seconds get a share of the pace. |
| A client no longer counted against the room once its time had come, though it was still in its handshake. So the node filled up, turned the rest away, and they tried again. | It counts until it has connected. |
| A watch on a silent connection kept the client dialing, with no time from any node. | It goes on by datagram, and asks like any other. |

Returning agents did not try TLS first, and the test of dead connections took under 5%.

| 12,000 appliances, 2 server cores, 8 for the load, MTU 1,500 | Half, 99%, all | Handshakes each, and given up | Nodes' core-seconds |
|---|--:|--:|--:|
| Before | 1.07, 2.17, 5.27 s | 1.10, 0.95 | 8.3 |
| With the three changes | 0.69, 1.39, 2.00 s | 0.08, 0.01 | 3.4 |

These are single runs on a quiet VM. The second is 4,290 a second for each core, so **the goal of 5,000 is still missed.** Its load took 10.6 core-seconds on 8 cores, or about as long as the return, so the load may be what bounds it.
Since then the test of dead connections begins 4 s later, which had come to take 8% of the nodes' time. We did not measure that change.
On a busy machine with 8,000 appliances, the first two changes alone took 99% from 2.6 s to 2.0, and the handshakes from 1.21 to 0.24.

## The median before the fault

Before its outage, `fleet-return` had a median of 18 to 22 ms on two cores, where 0.5 had 3.9. We had blamed first calls. But the median stayed the same for 9 s, and **the cause is [the rounds](one-rule-for-rounds.md).**

| 24,000 clients, 500 commits/s, three nodes and three anchors on 2 cores | p50, in three windows of 3 s | The nodes' cores |
|---|--:|--:|
| Datagrams | 19.2, 19.0, 20.1 ms | 0.75 |
| TLS | 14.7, 14.3, 14.9 ms | 0.71 |
| Datagrams, with the round held at 0 | 4.6, 4.2, 5.1 ms | 1.06 |

A node gathers work unless it has a whole core to spare, and there each has only two thirds of one. By that rule we estimate its round at 7 ms.
An idle client without a connection meets it three times: for `NewID`, for its keys and for the commit.

## A network that is short of packets

We ran `fleet-return --clients 6000 --rate 20` in a network namespace whose loopback passes 8,000 packets a second, and queues 4,000, as [before](packets-of-a-crowd.md). The machine was very busy, and three runs shared it at a time.
We also gave the links between servers the socket priority 6 and the class AF21, and let the queue heed that (`pfifo_fast`).

| Each run | 99% were back after | The slowest `status` | Packets dropped |
|---|---|---|---|
| TLS | 18 s; 19 s | 5.6 s; 10.0 s | 31,000; 66,000 |
| TLS, with the servers first | Both runs failed | No answer | 129,000; 192,000 |
| Datagrams | 7.9 s | 0.6 s | 0 |
| Datagrams, with the servers first | 11.6 s | 5.9 s | 5,500 |

**Priority made it worse, so we took it out** ([the patch](storms-by-datagram.patch)). We think that servers whose packets never wait also batch nothing, and so leave the clients less of the link. We did not count that.
Their new connections had no priority until the handshake had ended, so their tests of links still failed. A share of the link for the servers may do better than strict priority.

## Wrong guesses

- **That a passing test had used datagrams.** A local cluster reserved each port with a UDP socket of that number, so its nodes logged a warning and served none. Only the share of answers showed it, which is why every scenario now prints that.
- **That the victims of a storm were in doubt.** Nine in ten had sent nothing: `NewID` waited a second for its ping, and by then the client had forgotten its keys. We blamed the keys twice, and fetched them before the cut in two ways, before we counted the requests.
- **That a call back follows the reply that closed the gate.** Both can leave in one turn, and change places. The gate then stayed closed for three times the caller's patience.

## Not shipped

A ticket on a new TCP connection [lost the comparison](tickets-on-tcp.md).
