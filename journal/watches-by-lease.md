# Watches that need no connection

**A node now holds a watch by datagram until it has room and time for its connection. 900,000 watching appliances then came back in 19 to 23 s, where they had taken 131, and in [21 to 26 s with the new policy of tries](return-of-a-million.md#with-leases-one-bucket-and-credits). Connections stay, since an idle one costs a fifth of the bytes.**

## The problem

[The return of 900,000](return-of-a-million.md#with-clients-that-double-their-waits) took 10 s without watches, and 131 s with them. This is the table from [the model](starved-fleets.md#the-model-of-a-full-network), with 10,000 appliances on a loopback that passes 12,000 packets a second.
The machine's 32 cores had a load of over 100, so trust the counts more than the times. Each column is one run, at 20 commits/s. Both have release 0.6's policy of tries.

| | Polls, and a time to connect (`5925ac8b`) | Leases |
|---|---|---|
| **Time for 99% of the heads and verdicts** | **43.2 s** | **23.5 s** |
| The limit, for the packets of the calls alone | 5.9 s: 3.2 calls, or 7.1 packets | 4.3 s: 2.2 calls, or 5.1 packets |
| The limit for the watches | 25 s more, at 30 packets each | The same 4.3 s |
| Pending verdicts: half, 90%, the last | 31.1, 36.3, 43.5 s | 16.1, 21.9, 23.6 s |
| Heads | 31.3, 39.7, 44.1 s | 16.3, 22.0, 27.4 s |
| Watches that a node held | 43.3, 50.8, 60.0 s | 15.1, 19.4, 24.9 s |
| Until the last head: answers, datagrams sent, and handshakes for each appliance | 4.5, 14.1, 0.55 | 3.2, 9.0, 0.22 |
| The network was full, and all waited for it | For 36 s, with up to 30,000 packets queued | For 20 s, with up to 20,000 |
| TCP's share of the packets in that time | 35% | 25% |
| The nodes' time for each appliance | 4.5 ms, and 2.0 more for its watch | 2.6 ms |
| The last 1% | 99% had dialed, against 60% of all | 71% were in doubt, against 20% |

So connections bind in three ways. Their packets are four fifths of the least that a return needs. Their times were given out in advance, by the node's cores, so they came whether or not the network had room.
And each takes a file. At 20,000 files for a process that meant 96 nodes, whose links to each other took half of the packets.

## The options

| Option | Outcome |
|---|---|
| Keep the polls, and give out the times more slowly | A change then waits for up to 30 s, every poll is a read of the shard, and the files still force 96 nodes. Not built. |
| Hold a datagram's call until the head moves | The call would be charged to the byte budget for hours, and its reply may have only three times its bytes. Not built. |
| **A lease, until the node asks for the connection** | Chosen |
| A lease for good ([the patch](watches-by-lease.patch)) | It lost, by the table below. |

A watch's first call was a read of the head already. That read now names the watch, and the node holds it if the reply has the same head. So a watch returns with no packet of its own.
A change brings a nudge of 39 bytes, and the client reads the version. So a lease needs no rules for rights, losses or large contents, and a replayed nudge costs one read.
Every answer lists the watches that are held. That one rule covers lost nudges, restarted nodes and feeds that have failed. A failed feed sends no nudge, since that would call a crowd just when the shard is in trouble.

| An idle watcher | With a connection | With a lease |
|---|---|---|
| Bytes a day, with the packets' headers | 0.36 MB on a distant link ([measured earlier](figures-before-0.6.md)) | 2.0 MB, from ten simulated minutes |
| A NAT forgets the flow after 30 s | TCP's mappings last far longer. | Renewals come within 28 s, so it never does. |
| A NAT forgets it all the same | The keep-alive finds that within 24 s, or 150 s on a distant link, and a handshake follows. | The next renewal mends it, with no handshake. A change waits for that. |
| One change | 2 messages, and one read for all its watchers | 5 datagrams, and 2 reads for each watcher |
| Its node stops | It knows at once. | At the next renewal |
| An agent is killed | It shows as off after 3 s. | After 40 s |
| An emergency rotation | Nothing | [It needs a handshake](handshakes-after-an-emergency.md). |

With the patch, 21 scenarios about watches and agents failed. Most expect a connection, or the quicker notices in that table.

## The pace of connections

Nothing is urgent about a leased watch's handshake, so a node says "connect now" or nothing, and the client asks again with each renewal. No client keeps a time, or has to judge the network.
A token bucket gives those handshakes an eighth of the spare ones, which is what a crowd's first 15 s had before. A window lets 100 be on their way, so they slow down by themselves when the network's queues grow.
A small fleet fits in the bucket, and connects at once as before. A node that is 95% full has new watches give up their connections, so that it always has room for a client that needs a ticket.

## What it costs

- A client of 0.7 whose node is of 0.6 connects at once, where it used to ask for a time. So upgrade the nodes before a large fleet.
- Clones of a leased agent are found, but not other agents that use its name.
- Each move of a client costs another read, since the lease stays behind. In a large fleet that waits for the next renewal, and so may a change.

## Wrong guesses

- **That a lost lease means a node without leases.** A client that followed its leader just after its read took the closed socket for a refusal, and connected unasked. The first run at full size had that fault.
- **That a short wait for the connection made clones unimportant.** A node without files never asks, and a leased clone's success then passed a wave. Running the scenarios with the patch showed it.
- **That leases and moves fed each other.** When the new policy of tries first took 57 s, we kept a lease's read from counting towards a move, and put off the read after a move. The next run, which also had credits, took 59 s. The change stays, with no measured gain.
