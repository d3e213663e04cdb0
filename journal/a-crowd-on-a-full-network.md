# A crowd on a full network

**A returning fleet with tickets took its cluster down for good, by its own probes, copies and handshakes. Clients now back off when some packets get through and others don't, and a node asks for that. That ends the collapse where a full network drops packets. Where it queues them for many seconds, [it did not](return-of-a-million.md#where-the-time-went), until [they learned to double their waits](deep-queues.md).**

The node's part in this has since been deleted, in favour of [credits](credits.md).

## The problem

We rehearsed [the return of 900,000](return-of-a-million.md) at a quarter of its size: 225,000 watching appliances, and three hosts of which one was silent. Each host's tunnel passes about 125,000 packets a second, in and out together.
That is 1.1 a second for each of its appliances. A return needs about seven each, so it should take some 7 s.

After 100 s no shard had a leader, and nothing was getting better. The fleet sent 1.2 to 1.7 packets a second for each appliance, all that time.
A client's timers were made for one lost node on a clear network: a probe after 200 ms, another node after 400, a dial after 700, and six free tries after every pong. So a queue of a few hundred milliseconds made each client send three times as much.
The links between the servers then lost packets too, the nodes lost their anchors, and no call could end. On one machine none of this had shown, since loopback has no such limit.

## What we tried

Each row is one run, and adds to the one before. The rehearsals were stopped once their outcome was clear.

| Change | In the rehearsal |
|---|---|
| None | No leaders after 100 s. Hosts resent 13,000 to 17,000 TCP segments a second. |
| A late pong stretches the timers, and still counts after the next probe. A dial gives the probes a head start that grows with its own delay. Watches get times at 200 a second for each core, and an eighth of that for the first 15 s. They poll less. | The shards kept their leaders, and hosts resent 500 a second. But two processes of the fleet had 99% of their heads only after 64 and 70 s, for 28 and 35 datagrams each. The watches' handshakes then filled the network again. |
| Eight reads of heads share a place in the node's window. A watch keeps its place in a long queue, and puts its connection off while the network is full. | **Worse: no leaders after 10 s.** In 35 s an appliance sent 6 reads, 4 copies, 9 probes and 3 dials, and 0.7 calls were served. |

The window had been the bound in the second run: 512 calls for each 300 ms, or 18 s for a host's share. But its queue was also the only thing that made a node ask for patience, and the third run took that away.

We went on with a model on one machine: 10,000 appliances and three nodes, on a loopback that passes 12,000 packets a second and queues 300. It is harsher, since all start within a second, and the packets for the dead site take room too.

| Change | In the model |
|---|---|
| Four reads share a place. A node with overdue reads asks for 1 to 10 s of patience, and begins calls every 20 ms. Its clients take that as a sign of congestion. | No leaders after 50 s, with six nodes. Two thirds of all packets were lost, so few reads reached a node at all. An appliance sent 0.9 probes and 0.3 dials a second. |
| A client whose pongs get through, while its calls don't, doubles its gaps up to 7 s. | **Service after 13 s, 99% of the heads after 36 s, and every watch after 49 s.** The gaps were long enough after 10 s. |

## At full size

Two more things broke while 900,000 watching appliances were being set up, on 96 nodes.

| What | Cause | Change |
|---|---|---|
| No appliance got a ticket. | A new ticket key was taken only at the map's version that its node had seen, and enrolments kept changing that. We found this by reading, and reproduced it in a test. An earlier run had won the race. | The key's version changes only with what may be a reason to drop it. |
| With all connected, three quarters were told within 8 s that their node could not serve. Each then dialed 30 times in 100 s, and the cluster never recovered. | Just before, slow nodes had sent 6% of them away, each node at a rate for 95 takers. We think that this filled the network. A watcher then dialed at once, since only one whose connection was silent asked for a time. | A node counts on four takers. A watcher with a ticket asks for a time in both cases, and keeps to datagrams if only TCP gets through a full network. |

A fleet without tickets can [still do this](bugs/returning-fleet-fills-the-network.md).

## Why these signs

Silence can't tell a cut from a full network, and a client that is cut off [must try often](pacing-tries.md). But a cut lets nothing through, and a full network lets a share through. So every sign is something that has arrived: late, or without the rest.

A node counts only overdue reads of heads. A failover under a fleet's commits also leaves thousands of calls overdue, and nobody should slow down for that.
We did not count probes, since each new client sends one, and the start of a large fleet would have looked the same.

## What it costs

- A node that dies just after it has asked for 10 s of patience is left after up to 17 s, where it was 13.
- If UDP stops passing while the network is full, the handshake waits for up to 8 s.
- A client whose own link loses many packets [slowed down too](bugs/lossy-link-is-taken-for-a-full-network.md), until nodes began to say whether others share its trouble.
- After a crowd, calls by datagram take 10 ms longer on average, for 30 s.

## Wrong guesses

- **That the handshakes were all of it.** Without them the datagrams alone kept the network full.
- **That serving faster would end it sooner.** The replies share the link with the nodes' own traffic, so a wider window needs a sign of its own for the clients.
