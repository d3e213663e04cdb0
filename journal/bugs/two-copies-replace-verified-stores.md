# Two copies of `--dir` left a restore that exited 0 with no shard's data

Status: fixed

**Found by:** Independent testing. Release 0.6 had only a warning in its manual.

**How it showed.** A second `restore --fetch` gave the nodes another source, between the first one's verification and its map. The first ended the old cluster and exited 0, and every shard refused service. By reading, the two could also give different maps to different nodes, or make the nodes begin again for ever.

**Cause.** A node took any order and any map from whoever had the restore's tag, and one that lacked the map's stores started without them.

**Fix.** Each order claims its node for one run, and the first node decides whose map the nodes get ([the design](../restoring-in-parallel.md#two-copies-of-the-directory)). No node gets the map until all are bound to it, and have its stores.

**Test.** `scenario.TestOfTwoCommandsInAnyOrderOneStartsEveryNode`, and `TestOfTwoCommandsThatFetchAtOnceTheEarlierStops`.

**Cost.** Three more calls, and a small file on each node. A repeat that finishes a restore needs the source again if a node has lost its stores before it was bound.
