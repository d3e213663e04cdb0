# Feature levels: recorded by themselves, binding only once used

## The problem

A cluster is upgraded one node at a time, so two releases serve together. The first release ignores fields that it does not know,
and stores any value in the map. A new feature could therefore be reported as done while a third of the nodes ignore it, or apply its log entry differently.
No check covered this, because there was only one release.

Three things are wanted, and they pull apart. A feature must wait for the last node. A node that is down must not block it once all were upgraded,
because revoking is urgent. And the manual promises that an upgrade can be undone by putting the old binary back.

## Options

| Option | Outcome |
|---|---|
| The command asks every node each time | A dead node blocks it for good, and nothing stops a node from going back afterwards. |
| Each node writes its level into the map | Every node could name the laggards. But each change sends the map to every node, so upgrading 1,000 nodes sends a million maps (arithmetic). |
| One level, raised for good when the last node is upgraded, as in etcd | Our first design. Upgrading the last node would silently end the way back, before anyone has seen the release work. |
| One level, raised by an admin's command | A step to forget, which is then found missing on the day when a node is down. |
| **Two levels: reached, and in use** | Chosen. |

The control group's leader already hears from every node every few election time-outs, so the level rides on that exchange.
It records the lowest as **reached**. That survives a node being down, and falls if a node reports less. The first command that needs a feature then puts the level **in use**, which is for good.
Both are plain values of the map, changed by compare-and-swap on its version, so a replica of the first release stores them like any other.
While the leader itself is old nothing is recorded, which is right, since the level has not been reached.

## A node that is put back

Before the level is in use, it simply works. Afterwards there are three defences, since each has a hole that the next covers.

1. Each node adds 100 a level to the format in its data directory's marker. The first release knows no levels, but refuses a format other than 1.
   A node that was down, or whose directory is restored, lacks the mark.
2. Nodes refuse requests, Raft messages and transfers from a node whose `Hello` has a lower level. So it can't vote, acknowledge, forward or repair itself. It still gets maps, and `status` names it.
3. That alone would let a leader send it entries, which it could apply differently and keep after its next upgrade. So Raft connections get another purpose, which the first release refuses.
   Waiting for the peer's `Hello` would have done too, at a round trip more for each new connection.

From level 1 on, a node also stops by itself when its map names a level above its own.

## For a later level

Raise `pb.Level`. Admit a request whose entry applies differently only if the map's `LevelInUse` has reached the new level. Never read the level while applying: replicas learn of maps at different times.
The entry itself must say that it is of the new kind. A build of level 1 accepts the Raft purpose of point 3, so level 2 needs one of its own.

A node that was put back after its last report used to keep the connections that it had opened meanwhile. [They are now closed](bugs/downgraded-node-applies-differently.md) when the level rises.
