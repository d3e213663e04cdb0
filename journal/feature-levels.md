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

## Level 2

Level 2 changes how anchors vouch, where revocations live and what a shard stores, and a rolling upgrade has to start only from the third release. Four choices followed.

**Only `finish-upgrade` raises the level.** At level 1 the first use of a feature did that too, even a client's `delete`. Level 2 also changes what a power cut costs, and needs anchors to dial each other, so it should be an admin's decision.
The price is the step to forget that the table above rejects. `status` therefore prints a line while the upgrade is unfinished. We considered failing `--strict`, but that is the gate between two machines of the same upgrade.

**Level 0 is gone.** `LevelInUse` never returns less than 1, so a stored map of level 0 opens with no migration. The branches for it went, with the tests that built the first two releases.
The simulated scenarios had all run at level 0 without anyone meaning them to. At level 1 a read takes no log entry, and nine of them failed: they had relied on a read's entry to write the commit index to the disks, or to be proposed at all. They now ask for an entry.

**A shard starts the level at one entry of its log.**

| Option | Outcome |
|---|---|
| Each entry says that it is of the new kind, as at level 1 | A flag in every commit, and no place for a migration that must happen once. |
| A new call from the control group to each shard | It needs its own retries, window and report, which the key scheduler has already. |
| **A field of the keyring** | Chosen. A new level revises the keyring, as a revocation does, so the scheduler delivers it and reports when every shard has it. |

A leader takes such a keyring only once its own map has the level, since its Raft links may lead to an older release until then. A child inherits the level with its parent's state, and a shard that goes on from an old backup gets it with its first keys.

**Raft has a purpose for each level.** The third release accepts `RAFT_LEVEL_1` and refuses `RAFT`.
