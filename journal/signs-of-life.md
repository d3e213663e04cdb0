# Signs of life travel on the client's own connection

**A node tells those who wait that it is alive: with an empty TLS record in the queue of handshakes, and with `busy_for_ms` while a loop is behind.**

## The problem

A client that hears nothing can't tell a long queue from a node that hangs, and it must leave a hung one within a second. So it dialed another node, at 680 µs of that node's time, just when none was spare.
[overloaded-fleet-collapses](bugs/overloaded-fleet-collapses.md) and [starting-crowd-dials-twice](bugs/starting-crowd-dials-twice.md) are the two forms of this.

## Options

The costs are from earlier measurements, or from profiles. Only the last row was built.

| Option | A node's cost | Outcome |
|---|--:|---|
| A datagram, keyed by the TLS exporter | 9 µs for each question | It fails where UDP is blocked and behind a TCP load balancer, so the old way would have to stay beside it. It also shows only that the node lives, and not the connection. |
| A bare TCP connection as the question | 60 µs | A load balancer sends it to another node. A kernel accepts connections for a paused process. |
| Answer pings ahead of the queue | A read and a write | The node must first read every connection, and reading is what it is behind with. |
| Write to every connection while overloaded | A write | It costs as much for 900,000 idle appliances, on metered links, as for the few that wait. |
| **Write to those that wait, and say for how long they should** | A write, about once in an overload | Chosen. Epoll lists the connections that wait without reading them. Later replies renew the time at no cost. |

## A loop that is behind

Every 100 ms it lists the ready connections, and estimates the time of one rotation through them. It asks for four times that, between 0.5 and 10 s.
The price is that a node which fails while it is overloaded is left that much later. A node that is not overloaded says nothing, so an ordinary failover is as quick as before.
The same survey reads admins' and operators' connections at once.

## The queue of handshakes

No key exists yet, so the sign can't be a frame. We use a `change_cipher_spec` record, which TLS 1.3 tells a receiver to drop. `crypto/tls` gives up after 16 in a row, so the client strips them itself.
Only clients that offer `ledgerlock-waits` get them, since we have not tested what other TLS libraries do with one ahead of the `ServerHello`.

This is the [early byte](handshake-limiter.md#the-early-byte-goes) again, without its two faults. That was sent to every queued handshake, so it slowed short queues, and it could be sent only once, so the client had to guess for how long it held.

Our first gaps were 0.25, 1, 2 and then 4 s. In a return of 15,000 appliances to two cores, the signs then took 5.1% of the nodes' time. The gaps are now 0.3, 1.5, 4.5 and then 7.5 s, so a wait of 6 s takes two signs in place of three.
In that return, handshakes for each appliance fell from 1.43 to 1.00 (one run each, on a shared machine).

## The budget of dials

The client used to double its time between dials for each handshake that waited, and to quadruple it after an outage, on the guess that a crowd was coming back. Both rules are gone.
In their place, handshakes beside a silent connection or another handshake come from one token bucket: three at once, and then one in 7 s. A client with nothing at all is not limited, so a heal is noticed as soon as before.

We kept three older defences, since a node of the previous release sends no signs, and nor does a starved one with few clients:
the trial ping before leaving a silent node, the longer wait after a false alarm, and the longer wait after a slow reply.

## What the tests can't show

Work takes no time in the simulator, so no loop falls behind there. It has queues of handshakes, with signs that stop when the node does. The loop's side is tested on real sockets with a clock that leaps.

## The client's timers in release 0.4

These values came out of this entry's trials and those on overloads, slow links and reconnects. Their constants are in `internal/client/link`.

| When | The client |
|---|---|
| A reply is owed, and the node has been silent for 150 ms + 2 round trips | Pings the node. If the last reply came within 5 s and was slow, it first waits twice as long as that reply took, up to 2.4 s. |
| The ping gets no answer in 350 ms + 6 round trips, or the node says that it can't serve | Dials another node, and keeps the old connection until that succeeds. It leaves a silent node only for one that has answered a ping, so it keeps its place if all are overloaded. |
| The node serves other shards, but refuses a call after a second or more, even one that has ended by then | Does the same |
| The node's status lacks the control group and some other node | Does the same, asks up to two more nodes, and returns the fullest status |
| The node says that it is slow, or about to stop | Does the same. Each time that it lands on a slow node again, it stays twice as long, up to 2 minutes. |
| The node says that it is behind with its reading | Sends no ping and no copy, and dials no other node, for as long as the node asks: 0.5 to 10 s |
| The node's queue is over an eighth of the time that a new write has | Holds the write back until the node calls for it, or for at most 10 s. A write that runs out of time there has saved and sent nothing, so it returns an error, and is not in doubt. |
| Answers to pings have lately been late | Waits up to 5.6 s for the next answer, and 2 s more if its own process is short of processor time |
| A large request may be holding up the ping | Waits longer, and four times as long after each connection that it has given up in that way, but at most 8 s more. The node reports the upload's progress, and each report starts the wait afresh. If reports have come far apart, it waits for twice that gap. |
| No node can be reached | Starts a new dial about every second, also to [nodes that it has heard of](../docs/scaling.md#how-clients-follow). From the fourth on, each replaces the last, and the node that the client had is tried first, since it can resume the TLS session. Every eighth dial gets 20 s, and later up to a minute, in case the link or the name lookup is slow. |
| A node is reached, but is slow to shake hands | Keeps its place in that node's queue. While the node sends signs of life, for up to a minute, it dials no other. Without one it does so after about a second, or five if TCP is still retrying. Once it is in, it stays for as long as it had queued, up to 10 s. |
| It has begun three handshakes while it still had a silent connection, or another handshake under way | Begins at most one more such handshake every 7 s |
| An idle connection is silent | Sends a TCP keep-alive after 15 s, and gives the connection up 9 s later. On a link with a round trip of 50 ms or more, which may be metered, those are 2 minutes and 30 s. Within 20 minutes it also pings the node, which finds a dead connection behind a proxy. |
| An idle client's connection has ended | Connects again after 5 to 10 s. That time doubles, up to 10 minutes, until a connection has lasted for 5 minutes. |
| Every address has failed, and one from the profile had a wrong certificate or format | Ends the call at once, with that reason |
