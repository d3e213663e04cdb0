# A node judges itself against its peers

The margin and the probation have [changed since](placing-leaders.md).

## The problem

One node with a 170 ms fsync held p99 at 9 to 12 s for as long as it lasted, beside two healthy replicas. Its writes waited just over an election time-out, so it dropped its calls,
finished the write, and resumed before anyone could be elected: 344 times in 12 s. At 120 ms, or with a slow network, it never even did that, and simply stayed the leader.

No check saw it. The simulator's disks were quick or stalled, its latency was the same for all machines, and it asked for progress only once the faults had stopped.
Now one machine can be slow in five ways, and may stay so through the recovery. Scripts bound the latency during the fault, and four fault runs ask for progress during it on real processes.

## Who judges, and by what

| Option | Outcome |
|---|---|
| A fixed limit on a leader's writes | That was the fault. Any limit is wrong for some disk, and when all exceed it, [nobody leads](when-all-are-slow.md). |
| Each leader compares itself with its followers' acknowledgements | It needs no new message. But a slow network makes all followers look slow, and an idle group, such as the control group, has nothing to go by. |
| The control group collects figures, and changes the map | One verdict for all, but it takes a commit and a new map, in a group whose leader may be the slow node |
| Clients time their nodes | A client can't tell a slow node from its own link or a busy shard, and an idle one learns only by suffering it |
| **Each node compares itself with the nodes that it shares a group with** | Chosen. One verdict covers all its groups and its clients, and needs no agreement. |

A node's delay is the time for a write to be synced and anchored, plus the round trip to its nearest peer. That is what a caller would wait for if it led, and every cause shows in it.
The parts are measured too, but only to name the cause. Reports travel on Raft's connections, under a group ID that the first release drops. Their echoes replace that connection's pings.

Each figure is the sixth worst of 30 intervals of 100 ms. A median would miss 10% loss, and a maximum would move leaders for every hiccup.
The node must then be the slower for five intervals in a row, since trouble that strikes all at once shows in its own figures before the reports can. So a verdict takes about 1.1 s.

## What follows

- **The leader hands over** with Raft's transfer, without waiting for its own writes. That needs no write of its own, so it works with a hung disk too. It does so only if the others are a majority without it.
- **A write that has waited a time-out,** and six times as long as the followers' take, doesn't wait for the verdict.
- **Clients leave** a node with a slow network or processor. A slow disk doesn't delay what a node forwards, so they stay there.
- **The leadership returns** after 10 s of health, doubled with each relapse. A starved node looks well as soon as it has given its work away, so it waits four times as long.
- **An idle group commits an empty entry** three times a second while one of its nodes has something to prove. A probe file would need no Raft, but would test neither the log's path nor the anchors.
- **A slow anchor** was [already passed over](cheaper-anchors.md). It now says how long its syncs take, so that the status can name the cause.

## Measurements

Three nodes and three anchors on 8 cores of a shared machine, one run each. `strace` delayed the fsyncs, and a starved node was stopped for 80 ms of every 100.

| One machine has | Commits/s | p99 before the fault, ms | Worst second | Seconds over 50 ms | p99 of each later second |
|---|--:|--:|--:|--:|--:|
| Node: fsyncs of 170 ms | 500 | 7 to 9 | 299 | 1 | 6 to 10 |
| Node: 20 ms | 20,000 | 11 to 12 | 53 | 1 | 8 to 12 |
| Node: 2 s | 20,000 | 6 to 7 | 313 | 1 | 6 to 8 |
| Node: 2 s | 500 | 5 to 7 | 319 | 1 | 4 to 16 |
| Node: starved | 20,000 | 9 to 10 | 96 | 2 | 8 to 23 |
| Node: 20 ms | 70,000 | 24 to 37 | 93 | 2 | 27 to 35, and once 58 |
| Node: starved | 70,000 | 25 to 26 | 317 | 2 | 25 to 37 |
| Anchor: 170 ms | 20,000 | 6 to 7 | 6 | 0 | 5 to 6 |

These cores saturated at 108,000/s. No node was called slow at that rate, nor under a fleet of 20,000 clients, nor with one shard at over three times its capacity.
Delay and loss that reach the clients too were measured only in the simulator, where no commit takes over 50 ms from 3 s on. With 10% loss at 100 commits/s, [a few in a thousand](bugs/slow-node-keeps-its-shards.md) need longer. Without the clients' leaving, 200 ms of delay and starvation fail that.

## What went wrong on the way

- **Twice as slow and 15 ms more was too eager on busy machines.** On 12 separate nodes near their limit, host noise put some at 65 to 88 ms beside peers at 20 to 26. Their shards overloaded the neighbours, and p99 went from 82 ms to 130-306.
  On seven one-core nodes, six gave way in turn within 25 s. A peer's own delay says how near its limit it is, so the margin now grows with its square, up to four times that delay.
  And once over a third of a node's peers have given way, lateness alone no longer makes it slow. The price is that near the limit a mildly slow node keeps its shards.
- **A slow peer hid a second slow node,** since it was the measure. Such peers are now left out.
- **A follower with a 2 s disk stalled its leader for 200 ms,** once, 4 s into the fault. It had held 60 answers to heartbeats until its term was anchored, and the leader sent the whole backlog for each: 45 MB for 1 MB of commits.
  The simulator's work takes no time, so only real processes showed it. One answer is held now.
- **A slow disk was blamed on the network** when a write had waited behind a long sync, and its own was short. The disk's part now counts from the write's submission.
- **A restarted slow node got its groups back,** since the best of its first few samples was a write that had only just begun.
- **A full disk counted as a slow one,** and its node sat out a probation under the wrong name.
- **A client with one address dialed the slow node beside a learned one,** and could come back to it.

## What is left

- Clients of the first release don't leave a slow node, and nodes of that release neither report nor give way.
- A node in a distant region is slow for good. That is true for its callers, but its alert must be silenced, and its idle groups keep probing.
- An anchor's processor and its network look the same from a node.
