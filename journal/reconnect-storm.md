# Handshakes beside live traffic

This is the first release. [handshake-limiter.md](handshake-limiter.md) says what has since replaced its giving way and its early byte.

## The problem

When 12,000 clients came back from a partition, everyone else's p99 was 189 ms on our fastest machine, and up to 1.2 s on small VMs. The goal is 50.
Handshakes were already limited to half of a node's threads. We traced and profiled nodes through the storm, on VMs of 32 cores, with 12 for six nodes and three anchors.

## What we found

- The servers' cores were about 90% busy. Handshakes took their half however far behind the commits were.
- The worst moments were garbage collections, which the handshakes' garbage brings on. With 10,000 connections, marking takes 160 to 430 ms,
  about a third of it for stacks. Tasks then waited up to 320 ms for a processor, and one did so with a lock that Raft's messages need.
- A handshake's second half queued behind all the first halves, with its memory held.
- A client that had waited a second dialed again. Nodes accepted up to 39,000 connections for 12,000 clients. The kernel's search for ports
  then probably took over the load's cores, which spent half their time in the kernel, and verdicts took 7 to 11 s.
- We suspected the test's own processes. But the victims already run apart from the others, and giving them separate cores too left p99 at 171 ms.

## What we tried

At half the size, on the same cores. Each figure is a run. The hosts were noisy, so small differences mean nothing.

| Change | Everyone else's p99, ms | Verdicts' p99, s |
|---|---|---|
| None | 164, 40, 132 | 1.5, 1.3, 1.4 |
| Second halves first; nothing for a client that has hung up; 4 s before the second dial after an outage | 100, 72 | 1.6, 1.4 |
| That, with a third of the threads | 92, 64 | 1.3, 1.5 |
| That, with half, giving way while over 32 tasks are ready | 92, 30, 105 | 1.5, 1.5, 1.3 |
| **The same, while over 4 are** | 41, 48 | 1.6, 1.3 |

We took the last, with the number of threads as the limit. Giving way for ever would leave a saturated node with 100 handshakes a second,
so a handshake stops doing so once it has waited a second.

At full size, in turns:

| | Everyone else's p99, ms | Verdicts' p99, s |
|---|---|---|
| Before | 207, 112, 225; on another VM 211 | 9.0, 2.3, 2.3; 7.1 |
| After | 159, 87, 132; 61 | 2.8, 2.7, 2.7; 2.6 |

So the collapses have not recurred, and the others gain about a third, which is within the spread. The price is 0.4 s for the last clients in a good run.
A planned stop of a node with a fleet showed the same price: p99 was 1.0 s.

## One connection a client

Nodes still accepted 1.5 to 2 connections for each client. Counters in both sides showed three causes.

| When | Cause | Change |
|---|---|---|
| A fleet starts | After 400 ms in the queue a client dialed a second node, since a paused node accepts connections too. | A node with a queue sends the first byte of its answer at once, which is the same in every handshake. A client that has it waits 4 to 8 s. |
| A partition heals | We had guessed second handshakes, but those were under 12%. Each client had several dials open, each repeating its SYN, and all connected before its busy process noticed the first. That used up the ports, and the kernel's search for more took the cores. | In an outage each dial replaces the last, but for every eighth. A search that wakes late waits longer before it dials. |
| The same, if the profile lacks some nodes | A learned address was dialed together with each of the profile's, and both shook hands. Only a simulated test shows this one. | In an outage they take turns, and the first to connect goes on alone. |

`benchmarks/faults.sh partition-storm --rate 3000 --duration 24s`, with 60,000 clients, on 6 cores for the servers and 6 for the load. Each figure is a run.

| | Before | After |
|---|---|---|
| Handshakes begun for each client, at the start | 1.20, 1.50 | 1.00, 1.00, 1.00, 1.00 |
| The same, after the heal | 1.07, 1.10 | 1.00, 1.00, 1.00, 1.00 |
| Connections accepted for each, after the heal | 3.5, 3.7 | 1.39, 1.27, 1.46, 1.47 |
| Verdicts' p99, s | 8.5, 9.4 | 3.1, 2.7, 3.8, 3.3 |
| Everyone else's p99, ms | 53, 104 | 156, 61, 138, 105 |

The first byte alone left the heal at 3.5 connections and 8.2 s. Without the late search's longer wait it was 1.8 and 3.6 s.
The others gain nothing, and may lose: the same handshakes now come in a third of the time.

## What is left

**The goal is still missed.** At full size on a quiet VM, the verdicts' p99 was 2.3, 2.4 and 2.5 s, and everyone else's 64, 75 and 147 ms. On these machines the storm needs more processor time than is spare, and after its first second the handshakes take it.

- With `GOGC=400` on the servers too, no collection fell into the storm on the node that we traced, and p99 was 60 and 64 ms. That would break the goal of 40 KiB a connection, where we have 31.
- A connection without a task of its own would save the stacks' share of a collection. It needs a poller beside Go's, which we did not build.
- We kept the post-quantum key exchange, and left resumption off: a client comes back to another node, so tickets would need a shared key.
- A handshake costs a node 0.43 ms, and all but a few percent is in `crypto/tls` and the two signatures that it checks. Remembering checked certificates would save
  about a tenth, and only for a client that returns to the same node. We did not build it.
- The patient dials of an outage still connect at the heal. Making them rarer would delay a client whose link came back slower.
- A dial that waited through a partition counts as a long round trip, so that client is slow to suspect its node until a few replies have corrected it.
- A fleet at 80,000/s is limited by the same collections, and by a system call or two for each message. On these VMs the load alone took 18 of its 20 cores.
