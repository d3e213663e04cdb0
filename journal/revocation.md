# Revocation: the list is in the map, and a fence is in each shard

## The problem

A revoked client must stay out on every node, though a node's disk can go back and a node can be down while `revoke` runs.
Yet no commit may wait for the control group, which holds the list. Certificates are issued offline, so the cluster knows no serial numbers.

## What a revocation names

| Option | Outcome |
|---|---|
| The name, for good | The appliance can never be enrolled again. |
| Serial numbers | The admin would have to keep every certificate ever issued, and miss none. |
| The name, and certificates issued before a time | A certificate from an admin whose clock was ahead survives. A renewal would undo it too. |
| **The name, and a number that each revocation raises** | Chosen. A certificate carries the number that its name had at enrolment, and a renewal keeps it. |

The price is that enrolling a revoked name has to ask the cluster. If it can't, the certificate gets 0, and errs on the side of being revoked.
The number is the time in seconds where that raises it, so a map from a backup doesn't reuse one. No comparison with a clock is made.

## How every node comes to obey

| Option | Outcome |
|---|---|
| A node serves no client until it has read the list from the control group | After a power cut every commit waits for the control group. |
| A node compares its map with the version that it has anchored | Covers a restored disk, but not a node that was down, which anchored nothing. `revoke` would have to wait for dead nodes. |
| The whole list in every shard's log | Sound, but each of up to 4,096 shards stores it, and each forwarded request carries a name. |
| **The list in the map; in each shard, only the version of the last revocation** | Chosen. |

A node notes on each request the version of the map that it checked, and the shard's leader turns back one that is too old. That is a writer's fence again,
with the shard's own protection against rollback. A commit pays two comparisons, and a forwarded one a few bytes.
The version travels with the keyring, whose scheduler already knows when shards cover every hash range.

We thought of sending it as a real rotation, which needs no new code at all. But two quick rotations close the requests in flight, and a script that revokes many names would do just that.

## What we missed

A watch is answered by a read that its node makes in its own name, and so passed the fence. A node with an old map would have kept feeding a revoked watcher.
We found that by reading the watch code when the two met. Those reads now carry the version too, and `TestNodeWithAnOldMapServesNoRevokedClient` asks with each kind of call.

## Cost

Each change sends the whole map to every node. At the 4 KiB that other requests may have, 60,000 names would be some 400 changes (arithmetic), so an admin's change may be larger.
In changes of 64 KiB they took 1.8 s on three nodes, and made the map 1.5 MB. One more name then took 0.17 to 0.39 s, on a busy machine.
We have not measured a map of that size on hundreds of nodes.
