# The rival of datagrams: a ticket on a new TCP connection

**We ship datagrams alone. They were 1.2 to 2.9 times as quick for calls. The rival brought watches' connections back 2.6 times as soon at the same pace, but only where the nodes had room.**

## The question

[Datagrams](datagrams.md) need their own resending, probes, fallback and limit on amplification, and can't hold a watch. A ticket on a new TCP connection needs none of those, and passes every firewall.
A bare exchange had taken 32 µs against the datagram's 10. We had decided beforehand to ship one design, unless each won a real case by three times.

## What we built

[The patch](tickets-on-tcp.patch) applies to `1cb7ae54`. It uses the same tickets and the node's TCP port, and a connection's first byte says what it is. `LEDGERLOCK_RIVAL` names its parts, for nodes and clients alike.

| Part | How it works |
|---|---|
| `calls` | Small calls keep the datagrams' format, and pass the same window, filter and checks. A raw `accept` gives the socket straight to an event loop, with no goroutine. The client sends no copies, and closes the connection after an idle second. A node that is short of files closes those that it has answered. |
| `watches` | A ticket takes the place of the handshake on a lasting connection, with no round trip of its own. From then on that is like any other, with its notices and watches. `LEDGERLOCK_RIVAL_PACE` multiplies the rate at which a node has watches connect. |

It is enough for measurements, and no more. The second part has no check for replays, and its records are a construction of our own. We tried neither TCP Fast Open, which would save a round trip where it passes, nor a format with one seal for a whole request.

## The figures

These are single runs on a quiet VM with 32 AMD cores, three at a time. Each had 2 cores for the servers, 8 for the load, and its own loopback with an MTU of 1,500. Every answer was checked.
The fleets' load used most of its cores too, so their ratios say more than their times.

| Case | Datagrams, with watches on TLS | The rival | TLS alone | Lead |
|---|--:|--:|--:|---|
| Cold commits a second, from 8,000 clients | 17,506 | 10,465 | 2,026 | Datagrams, 1.7 |
| The servers' time for each, µs | 113 | 180 | 976 | |
| `fleet-return`, 12,000: half and 99% have heads and verdicts, s | 0.80, 1.05 | 1.05, 1.28 | 4.3, 7.8 | Datagrams, 1.2 |
| `watchers-return`, 12,000, with nodes 90% full of dead connections: the same | 0.69, 1.39 | 2.77, 4.07 | | Datagrams, 2.9 |
| Their watches have connections | 15.5, 45.3 | 13.9, 45.1 | | Neither |
| That with room for all, and every appliance restarted: heads and verdicts | 1.04, 1.56 | 1.34, 3.05 | | Datagrams, 2.0 |
| Their watches, at 20 times the usual pace | 5.9, 9.6 | 2.1, 3.8 | | The rival, 2.6 |
| Their watches, at the usual pace | 7.8, 12.0 | | | |

The leads are for 99% of the fleet, as our goals are. The last three rows had `LEDGERLOCK_RIVAL_ROOM=1`.

- **A cold call needs a file at the node.** Beside dead connections there are few, so the rival's clients made 4.6 connections each. A datagram needs none.
- **The handshake does not bound those watches.** They wait 11 s for the test of dead connections, and the half that kept running notices its own only at its next heartbeat.

### A link of 600 ms that loses 2% each way

`benchmarks/cold-link.sh 600ms 2 --objects 300 --rate 40 --duration 60s` made about 2,400 cold commits in each of three runs, on a busy machine.
Its link delays and drops real IP packets on a TUN device. So the resending is that of Linux 6.18's own TCP, and not a model's. But the losses are independent, and there is no limit on bandwidth, where a real link loses packets in bursts.

| Seconds | p50 | p99 | The slowest |
|---|--:|--:|--:|
| Datagrams | 1.21 to 1.22 | 2.9 to 3.1 | 4.9 to 6.7 |
| The rival | 1.82 | 4.7 | 7.4 to 9.1 |
| TLS, resumed | 2.42 to 2.43 | 6.1 to 6.2 | 8.2 to 10.6 |

Those are two, three and four round trips. We had expected TCP to win the tail. It has more packets to lose, and on a new connection it knows less of the round trip than a client with a saved ticket does.

## The decision

Neither wins a case by three times, but it is close. By the medians, datagrams win one by 4.0. Against the pace that we ship, the rival wins the watches by 3.2, at the price of heads that take twice as long.
We don't count that, since the pace is our choice, and a watch that waits still polls and yields what it finds. The goal for its connection is 3 minutes.
Shipping both would also have meant a third transport, and a cryptographic construction of our own.

**When to look again:** if many fleets turn out to have no UDP. For those the rival's `calls` would be five to six times as quick as TLS, and would ease the [open](bugs/returning-fleet-fills-the-network.md) [bugs](bugs/starved-nodes-leave-callers-in-doubt.md) that only they still have in full.

## What went wrong

The rival's first run on the slow link left 3 commits of 2,400 unknown. We think that a move to the leader closed the connection that owed their replies, and we had turned resending off. It now sends a call again once its connection has gone, and the three runs above had none.
