# The manual's step for a disk of its own hid a machine's first data

Status: fixed

**Found by:** Independent testing of the operator's tools.

**How it showed.** An empty disk was mounted at each machine's `data/`, as the manual said. The new cluster never served: no anchor had a record of any node. A restored cluster's shards were all stale. Nothing was lost.

**Cause.** `init` writes the anchors' first records there, and `restore` the backup. The manual did not say to move them.

**Fix.** It says so (`docs/deploying.md`).

**Test.** None in the project, since no code has changed. With the contents on each disk, a cluster of real processes served.

**Cost.** None.
