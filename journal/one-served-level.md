# Serve only the previous release's feature level

## The problem

Release 0.5 served every [feature level](feature-levels.md) since the first. Each feature tested the level wherever it was asked for, under a constant of its own, and had a test for its refusal.
The end-to-end tests built 0.3 and 0.4, and 57% of the simulator's seeds started at a level that no new cluster has. The register existed twice, in the map and in the access log.
Yet only one release's fixture was ever taken through `finish-upgrade`, which is the one thing that such a cluster must be able to do.

## The options

| Option | Why not, or why |
|---|---|
| Refuse to open a cluster below level 3 | It is the least code, but what any release has stored must open in every later one. |
| Require `finish-upgrade` before serving | That command now goes to level 4, and needs a place for the admins' record. An old cluster would stay down until that exists. |
| Raise the level once every node has reported | A dead node would keep the cluster down until an admin had removed it. |
| **Raise it as soon as the control group has a leader** | Waiting for every node protects only nodes that can't apply the new entries. Those are refused at their hello, so there is nothing to wait for. |

Until its map is at level 3, a node answers clients that it is busy, and serves admins and other machines. That also covers a wiped node, whose first map may be years old.

The hello is checked in one place, for both ends of a connection, and only if the peer is a machine. Clients can't be judged by their level: the protocol lets them name none, and the TypeScript client of 0.5 names level 1.
Such a client may hold an admin's certificate, so an admin is refused by the kind of call, and not by the connection.

A shard reaches the level a moment after the map, with its next keyring. It needs no gate of its own. Every build that may run beside it applies a ban or compressed contents alike at any level, and a fence that it sets meanwhile is restated.

## What stayed, though we expected it to go

- **The revocations of a level 1 map.** Admins are served before the raising, so that they can resume the cluster. A named admin whom that map revokes must not be.
- **The level comparisons in the two state machines.** A log's last entries replay under their own rules. They now name the levels of one table, `pb/formats.go`.
- **A way to write at an old level.** We first meant to delete every scripted test that starts at level 1. But a dozen of them test what becomes of stored data: fences that are restated, old rollouts, and salvages of incomplete stores.
  The fixtures can't be damaged at will. So `node.Config.StaysAtOldLevel` keeps those tests, at the cost of one condition.

An anchor of 0.4 did not record where its memory was, and 0.5 had marks and waits to end such a memory. Now it continues no life, so there is nothing to end. Such a cluster is stopped for its upgrade anyway.

## One decoder

Each message had two generated decoders: one that copies each field, and one that points into its input. Now the first copies its whole input, and calls the second. That removed about 40,000 generated lines.
The fields then share one buffer, so appending to one would overwrite the next. We searched every append to a field of bytes, and found none on a decoded message.
