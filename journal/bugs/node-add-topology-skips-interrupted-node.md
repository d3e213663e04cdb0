# `node add --topology`, interrupted and repeated, left a node without a folder

Status: fixed

**Found by:** Independent testing of the operator's tools.

**How it showed.** The repeat exited 0, and the node was in the map with no folder or key anywhere.

**Cause.** It skipped every node that the map had.

**Fix.** A file `NAME.adding` stands in for the folder from before the map is changed. A repeat finishes such a node, also with `--address` alone.

**Test.** `e2e.TestAddingNodesAgainWritesTheFolderThatWasCutShort`

**Cost.** None that was measured. It is on no path that a commit takes.
