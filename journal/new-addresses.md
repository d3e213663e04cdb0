# Moving a cluster to new addresses

## The problem

Addresses are in the map, the map changes only through the control group, and the control group can't meet once every address has changed.
Editing each node's `cluster.json` seemed to work, because a cluster whose map had never changed ran on that copy. The control group still held the old map,
and the next split spread it. No test had ever changed a node's address: the tests of growth add and remove nodes, and the fault runs edit that very file, to put proxies between machines.

## Options

Only the last was built.

| Option | Outcome |
|---|---|
| Back up, and restore on the new addresses | It works already, but starts a new epoch, so every ID in doubt becomes too old to tell |
| Announce the next addresses while the cluster runs | No help when the addresses have already changed |
| A table of overrides on each node, and no change to the map | `status`, backups, `node add` and the lists that clients get would all keep the old addresses |
| Rewrite the map in each stopped replica's store | Replicas would differ until all were done, and a restored disk would bring the old map back |
| Take a hand-edited `cluster.json` for an order | One node's local edit would change the whole cluster. A node now logs a warning when it finds such an edit. |
| **A file in each node's folder, which the node dials by and then has the control group record** | Chosen |

## Why an old file does no harm

The file must stay, for a disk that is restored to before the move. But it must not undo a later `anchor replace`.
One number for the whole file was weighed, and needs agreement between folders that are prepared apart. Anchors already counted their changes of address, so nodes now do too,
and each entry has the count that it would make. It takes effect only while the map's count is lower. So nodes can also move one at a time, each with its own file.

Until the map has it, an anchor's new address is to the protocol what a change in the DNS is. Recording it then raises the anchor's count, which fences the old address as a replacement does.

The first release's replicas would ignore the change, so it waits for feature level 1.

## What went wrong

- A first version dialled whatever the newest map said. That would have bypassed the fault runs' proxies after any change of the map, and left those runs passing with no faults. The map now has the say only for a node that has moved.
- A node that moved before the last was upgraded waited for ever. The control group's leader records a level only once it has heard from every node, and it could not dial that one.
  Its test found that. A node that exchanges maps now tells its level in both directions.
