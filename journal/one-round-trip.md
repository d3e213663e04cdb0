# One round trip between sites

## The problem

With three sites 10 ms apart, a commit and a read each took about three round trips under load. Two were in series by design. The entry goes to a follower, the follower writes to a majority of its anchors, which must include another site, and then it answers.
A read's heartbeat goes the same way, with a confirmation in place of the write. The third was waiting: a leader kept two entries under way, a node two records and one confirmation for each anchor, and the [pace](pacing-small-nodes.md) took the distance for a shortage and rested up to 8 ms at each stage.

The floor is one round trip, since a commit must reach a second site.

## Options

| Option | Round trips | Outcome |
|---|--:|---|
| Each node uses only anchors in its own site | 1 | Rejected. A power cut in one site would leave its whole set cold, and need an admin. |
| A lease for reads | 0 | Rejected. It rests on clocks. |
| The follower answers before it has anchored | 1 | Unsafe, as [before](rollback-protection.md) |
| The leader asks the anchors for its followers' terms | 1 for reads | Not built. It does nothing for commits, and anchors would have to understand promises and membership. |
| Anchors push every record to every node | 1 for commits | Not built. A record has all of a node's shards, and the leader would have to make up Raft's messages from it. |
| **The follower attaches its answer to the request, and the anchors pass it on** | 1 | Chosen. One mechanism serves commits and reads, and anchors don't look inside. |

The anchors in the follower's site are half a round trip from the leader, and those in the leader's site are half a round trip from the follower. Either way the answer crosses once.
All that moves is the counting of the anchors' answers, from the follower to the leader, and the rule for that was already "whoever counts". The follower still sends its own answer, so a lost relay costs only time, and nothing is retried.

## The model

The [search](anchors-fill-themselves.md) got a leader with a tally of its own, which may hear of a write that the writer never does. It ran before the product was changed.

| Anchors | Processes | Faults | States |
|--:|--:|---|--:|
| 3 | 2 | 2 reboots | 7.6 M |
| 3 | 3 | None | 0.27 M |
| 3 | 1 | 2 reboots, the word | 0.30 M |
| 3 | 1 | A twin, 1 reboot | 0.21 M |
| 5, 6, 9 | 1 | 1 reboot | 0.01, 0.08, 1.7 M |

All hold. It breaks four variants: relays without ranks, a relay for a refused write, one anchor fewer, and counting the relays of a node and its clone together. The last is why a relay's name has the incarnation and the nonce.
The model has no confirmations. It does check that a request which is first sent after a successor has joined never convinces the leader, which is all that a read needs. The simulator has both kinds, in one seed of four.

## What each part gains

These are simulated: 10 ms between sites, nine anchors, three shards, and callers beside the leader. Each cell is the median and the 90th percentile in ms. The loaded columns have 100 callers, who offer up to 1,900 calls a second.

| | Commit, idle | Commit, loaded | Read, idle | Read, loaded |
|---|--:|--:|--:|--:|
| Before | 22.1, 22.5 | 33.8, 41.9 | 21.0, 21.5 | 31.2, 39.2 |
| Only the pace leaves the distance out | 21.7, 22.1 | 29.6, 37.7 | 21.1, 21.3 | 28.9, 35.5 |
| Only more batches overlap | 21.8, 22.1 | 25.5, 27.9 | 21.0, 21.3 | 22.0, 23.1 |
| Both of those | 21.8, 22.1 | 22.8, 23.6 | 21.0, 21.3 | 22.0, 22.8 |
| Only relays | 12.0, 12.3 | 21.6, 23.8 | 11.0, 11.4 | 17.6, 24.5 |
| **All three** | 11.9, 12.2 | 13.1, 14.0 | 11.0, 11.2 | 12.4, 13.2 |

The overlapping batches are spaced by an eighth of the distance. We reasoned that a bare window would bunch: its batches leave together, return together, and the next call waits a whole trip again.

## On real processes

`benchmarks/sites.sh 10ms,12ms,8ms RATE --objects 6000` ran on a quiet machine with 32 cores and one disk, with three nodes and nine anchors, none pinned. `a032a160` and `e2d198c2` took turns, three times. Other changes lie between those too.
Runs lasted 5 s, or 3 s at 20,000 a second. Every head was right afterwards.

| Calls | From site | Before: p50; p99 in ms | After: p50; p99 | Servers' cores |
|---|--:|---|---|---|
| 2,000 commits/s | 1 | 31.2, 31.0, 31.3; 46, 45, 45 | 15.9, 15.6, 16.3; 19, 20, 25 | 2.6 to 7.3 |
| 2,000 reads/s | 1 | 30.3, 30.4, 30.4; 44, 46, 46 | 14.1, 14.0, 14.1; 19, 19, 18 | |
| 2,000 commits/s | 2 | | 26.9, 26.3, 26.6; 33, 31, 33 | 7.2 |
| 2,000 reads/s | 2 | | 26.3, 26.3, 26.4; 30, 33, 31 | |
| 2,000 commits/s | 3 | | 28.7, 28.3, 28.6; 43, 36, 34 | 7.3 |
| 2,000 reads/s | 3 | | 28.2, 27.7, 28.6; 36, 32, 33 | |
| 20,000 commits/s | 1 | 36.1, 34.8, 36.0; 55, 52, 60 | 19.3, 21.6, 19.5; 23, 29, 24 | 3.3 to 8.6 |

**The price is processor time**, and more of it than we had guessed: 0.6 cores for each of the twelve machines. It follows the batches, and hardly the commits.
On three shared cores that cost latency too. From site 3, a commit's p99 was 47 to 62 ms there, though it had been 70 to 90 before.

We tried four batches a trip in place of eight. In the simulator, at 40 ms, that added 3 to 6 ms to the median and 5 to 9 to the 90th percentile. Three runs each on a crowded machine showed no clear saving in cores, so eight stayed.
Not tried: sending a request only to the anchors of the two sites that matter, which would drop a third of the messages.

With the leaders' site cut off at 2,000 a second, the slowest commit took 0.86 s, in one run on those three cores.

## A rule that the model lacked

Two of the simulator's seeds showed an acknowledgement relayed with a record that had no promise for its replica. A record can cover both a replica's last write and the map that deletes it, and the model has no maps.
No verdict was wrong, and by our reasoning none can be: the group has dropped that replica, which never votes again. But the rule is simpler without the exception, so a record of a new map now carries no relays.

## Telling distance from slowness

Relays and small batches cost processor time, so they should be off on one network. And a distant node must not be passed over as slow, while a node with a broken network must. A round trip alone can't tell those apart.

| Option | Why not |
|---|---|
| Different zones always count as distant | Zones may be racks. |
| The shortest round trip ever seen | A route that gets longer would count as slowness until a restart. |
| The shortest of the last few seconds | A slow node would pass for distant after those seconds, and get its groups back. |
| **That, less the round trip to the node's own zone** | Chosen. A fault of the node delays its own zone's anchors too. A fault of one anchor leaves its neighbours quick. |

It needs no new probe, since a node already talks to anchors in every zone. Anchors report how long they held a request, so a slow disk is no distance either.
A site whose whole uplink degrades does count as distant, and keeps its leaders until an admin runs `zone prefer`.

## The leader zone

It acts only in the planner, which makes a member in that zone each group's preferred leader. Replicas got no new rule, so a slow or dead node there gives way as any preferred leader does.

## Which connections carry relays

At first anchors sent relays on the connections that carried the leader's own requests. That cost no sockets, but a follower of another set took two round trips, and a cluster of more than twelve nodes has several sets.
It also needed a special case for `node add`, which dials as a node and expects one answer to each request. A leader now has connections that only listen, to each set that a group mate in another zone uses.
