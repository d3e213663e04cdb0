# Moving to the leader: the client asks, and the leader gives it a time

## The problem

A client with one connection stayed on the random node that it first reached. With four nodes, 72% of a fleet's commits were forwarded, and each cost two more socket writes and reads.
Only a client with 16 forwarded requests a second dialed the leader, which no appliance has. Answers were right, so no check noticed.

The danger is the cure. A handshake costs a node as much as dozens of forwarded commits, and a change of leader concerns a whole shard's clients at once.

## Options

| Option | Outcome |
|---|---|
| Follow every `Route`, after a random delay | A client can't know how large the crowd is. A delay that suits 600,000 leaves a small fleet forwarding for an hour. |
| The forwarding node invites | It knows neither the leader's load nor its free slots, and each such node would spend the same allowance. |
| The leader invites whoever is forwarded | Most invitations would go to clients that won't come: old ones, operators, and those behind a load balancer. |
| Dial the leader to see whether it is in reach | It often is, and the client would then bypass a load balancer or proxy that its operator chose. |
| **The client asks, and the leader answers with a time** | Chosen. The times are evenly spaced, so even a burst of requests brings no burst of handshakes. A node says its own address in its `Hello`, so a client knows without a dial whether something stands between them. |

The client remembers only a node that has greeted it, and forgets one that loses the first race. Remembering every named leader would be free on a satellite link, but a leader behind a firewall would then slow every other start by 400 ms.
The record is tied to the profile's addresses, so editing those still redirects a client. Releases that don't know the record pass over it.

## What it gains

A fleet with Zipf 0.9, four nodes and a rotation every 5 s, on a machine that was shared and at times heavily loaded.

| | Without | With |
|---|--:|--:|
| 6,000 clients at 2,000/s: commits forwarded, over 30 s from about 10 s into the load | 72% | 3% |
| 60,000 clients: moves by the end of a 10 s run, of about 45,000 needed | | 35,000 to 42,000 |
| The same at 20,000/s: server µs a commit, in two runs | 218, 273 | 241, 237 |
| Time for the whole benchmark, with its set-up | 37, 39 s | 52, 50 s |

The counts are firm. The processor times show nothing: p99 varied from 72 to 830 ms with the machine's other work, and a node that is held up makes larger, cheaper batches. They need a quiet machine.
At 50,000/s, with [provisional wraps](provisional-wraps.md) too, one run each gave 130 and 128 µs, and a p99 of 412 and 129 ms.

## Wrong guesses

- **A node with stretched time-outs invites nobody.** A fleet's set-up keeps a node that busy, and on a crowded machine only 4,000 of 45,000 clients moved. Now it slows down in proportion, and stops at four times.
- **The client can time its link.** With a limit of 25 ms on its own timings, a quarter of the clients on loopback never asked, most likely because their process was busy: 30,000 moved.
  It now takes the kernel's round trip, and its own only above 400 ms, since a satellite's modem may answer TCP by itself.

## What it costs

When a node fails, its clients are now those of the shards that it led, so they both reconnect and wait for an election.
With fewer shards than nodes, the leaders hold most connections, up to 95% of their slots, and the loss of one sends more clients looking. Both are untested at scale.

## Moves that came at the wrong time

**During a reconnect storm.** A node went on inviting 400 clients a second while a crowd in doubt queued behind them. In a profile of the three seconds after a heal, moves were about half of all handshakes.
Clients that come uninvited now use up the same allowance, and an invitation is for at most 1 s ahead, where it was 2. See [handshake-limiter.md](handshake-limiter.md).

**During a fleet's first load.** Two forwarded answers were enough to ask. Once set-up had become quicker, a fresh fleet of 60,000 did all its moving under load. These are single runs of 8 s, on a quiet VM with 32 cores.

| Lead for the first move | Moves at 20,000/s | p99, ms | The load's µs a commit | p99 at 90,000/s, ms |
|--:|--:|--:|--:|--:|
| 2 | 28,400 | 44.6 | 550 | 878 |
| **16** | 1,500 | 17.6 | 292 | 140 |

A fleet that had settled first had 15.4 ms at 20,000/s. At 16, forwarding has cost about as much as the handshake will, so a client that then falls silent has wasted at most half.
With 16, a busy node that slowed its invitations by 3 in place of 10 had 655 ms at 90,000/s. The random simulator's clients still ask at 2, since at 16 its short runs saw one move in 60 seeds.
