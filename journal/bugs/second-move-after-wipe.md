# A second `move` of a node with an empty disk was never recorded

Status: fixed

**Found by:** Independent testing of the operator's tools.

**How it showed.** The map kept the node's former address, and its peers could not reach it.

**Cause.** The move was counted from the folder's map, which lacked the first move. So it was no news to the cluster.

**Fix.** A node's own move also counts on from its `addresses.json`. Doing that for every machine was rejected: after several corrections, a stale entry could then undo a later change.

**Test.** `topology.TestEachMoveOfANodeWithAnEmptyDiskIsNews`

**Cost.** None that was measured. It is on no path that a commit takes.
