# `retention`, `quota` and an operator's `shard list` showed one node's old map

Status: fixed

**Found by:** Independent testing of the operator's tools. A search for the same mistake found `shard list`.

**How it showed.** A node was down while the retention and a quota changed, and was the first to return after an outage. `retention` then printed the old period as in force on every shard, and `quota` lacked the client. Both exited 0. It also happened with every node up, just after that node's start.

**Cause.** The commands took the map from a status. That has the asked node's own copy, as it was before the node asked the control group. The guard against minutes that were meant as months read the same copy.

**Fix.** An admin first asks the control group for its map, and waits for a status with one as new. An operator may not ask that, and so waits for a status in which the control group serves, and then for the newest map that any node reported in it.
The guard also refuses if the control group does not tell the cluster's age. That refusal has no test of its own.

**Test.** `scenario.TestNodeWithAnOldMapShowsNoOldSettings` and `e2e.TestAnOperatorIsShownNoOldListOfShards`.

**Cost.** One more call to the control group. Without that group, these commands wait until their time-out, and exit 1. `status` still answers.
