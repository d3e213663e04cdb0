# Last contact, and clones

## The problem

A dead agent's report stayed `applied` for ever, a rollout counted an appliance that was off as failed, and a copied profile did not show.
The answer had to cost no write for a heartbeat, and nothing on a commit's path. It also had to work for the agents of `a6a137e1`.

## What a node records

A node already kept the time of each connection's last request, and a heartbeat is a request. What it lacked was whose connection that is.

| Key | For | Against |
|---|---|---|
| The certificate's name | Every connection has one. | It needs the report's author to find the object. An application with the same profile keeps a dead agent alive, and a shared profile keeps them all alive. Rights are to objects, not to names. |
| Any watch on the configuration | It covers agents without `--report`. | An admin's `watch` passes for the appliance, and a node holds up to a million watches. |
| **A watch on the report's marker, by a writer of it** | Agents have made that watch since before this design. It names one agent, and the usual rights cover it. | An agent without `--report` has no contact. Neither has one that can't start its watch, until it can. |

That watch may come [too late](bugs/returned-appliance-stays-off.md), so new agents also name their marker in every other watch.
A node does its work when an agent connects and when it leaves. A connection's state grew by one pointer.

A client pings only when its node has been silent, so a notice of a key rotation puts its heartbeat off. The first version missed that, and would have called such an agent off. The node now counts from its last notice too.
New agents name their heartbeat in the watch. For the others the node allows the ten minutes within which every release pings.

## Off, or not known

One node's word shows that an agent is online. That it is off takes every node's, for the whole time since its last contact, or for longer than its heartbeat.
So each node says how far back its record is complete. That starts over when it restarts, when the cluster's nodes change, and when it drops old departures to bound its memory.

Keeping "not known" for good after a restart would have made every appliance that is long off stop every later rollout. Gossip or a file of contacts would bridge a restart, but each adds work for every heartbeat or a second copy to get wrong.

The caller names the markers, 1,024 at a time, and its node asks all others. Pages in the order of names would have needed a sorted table on each node, a merge, and the names themselves in memory.
A node that does not answer would cost each call its time-out, so the client passes on which ones to skip.

## Clones

Two connections prove nothing. A client moves between nodes, a reboot leaves a dead connection behind for minutes, and an appliance may run two agents.
So a client's greeting now has two numbers: a digest of the kernel's boot ID, and one that each process draws. An agent is cloned if its marker is watched by two processes, and a name if it is used on two machines, **each heard after the other connected**.

| Not chosen | Why |
|---|---|
| Addresses | NAT and load balancers join them, and a second uplink splits them. They are shown, and decide nothing. |
| `/etc/machine-id`, or a number in the state directory | A copy of the disk has the same. |
| Judging old agents by their connections alone | It would be a guess. They never show as cloned. |

Copies of a running machine's memory have both numbers in common, and show only once one of them restarts its agent.

## Time and memory

`fleet status` lists once, keeps about 130 bytes for each appliance, and reads the reports 16,384 at a time while it asks the nodes. It believes a report only if that has a version's hash, so an appliance that is behind costs a second read.
It adds no more than 1,024 proofs to the state directory, since every later run would first read them. [revert-speed.md](revert-speed.md) has the figures.
