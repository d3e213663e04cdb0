# Connections spread out after a site returns

**Each node advertises its connections and a rate in its health report. A fuller node asks that many of its clients a second to move there.**

## The problem

An idle appliance stays where it is. After a site returned, its nodes had no clients, and the others still had half as many again as their share. `fleet-return` waited 20 s for that to change, in vain.

## Options

| Option | Outcome |
|---|---|
| Give each connection a longest life | It needs no knowledge of other nodes. But a life of an hour costs an idle agent about 0.1 MB a day, which is its whole budget, and the spreading takes hours. |
| Use the notice of a slow node | The client picks any other node, so most would land on one that is just as full. |
| The control group plans the moves | It would know the mean, but that is one more thing which needs a leader. |
| **Compare pairs of nodes** | Chosen. Nodes that share a group already exchange reports, and groups span the sites. The receiver names the rate, so no number of senders can swamp it, and it names 0 while it has a queue. |

A node at first stopped at a fifth more than the other, plus a few hundred. A client that is at its leader declines, or the two kinds of move would undo each other. Each connection is asked at most once an hour.
A client whose profile names its node, but not the other, declines too, since an operator may have listed only the near nodes. So a node that is added later gets only the clients whose profiles name it, or who follow a leader.

Behind a load balancer the client can only dial that again, and may land anywhere. Four tries a day bound what a balancer that never picks the empty node can cost.

## What it does

With 15,000 appliances on three nodes, in one run on a shared machine, the nodes had 4,210 to 5,466 connections 11 s after the site returned. That took 0.28 handshakes for each appliance, so none moved twice.
The figures at full size are in [admitting-handshakes.md](admitting-handshakes.md).

## On many nodes

[On 96 nodes](return-of-a-million.md) those that had never been slow kept 7,749 to 12,223 connections. Only nodes of one group compare themselves, so we computed how the groups link 96 nodes in three zones:

| The order of the nodes | Sets of nodes that no group links | Longest path that we found in one |
|---|--:|--:|
| The zones take turns | 1 | 6 |
| They take turns in fours | 4 | 4 |
| In eights | 8 | 3 |
| One zone after another | 32 | 1 |

A fifth at each of six steps allows a factor of three. So a node now stops at 5% more, plus the few hundred. On three nodes with 15,000 appliances, the scenario's condition was again met after 11 s and 0.28 handshakes each. We have not run this on 96 nodes.
Nothing evens out the separate sets, though each has nodes of every zone. Gossip's exchanges with random nodes could carry the counts for that. A node that has sent its clients away twice also still stays empty for ten minutes.
