# Calls for a leaderless shard held up the others again at each change of node

Status: fixed

**Found by:** The scenario `TestCallsForALeaderlessShardHoldUpNoOthersOnTheirConnection`, with 5 of 16 seeds.

**How it showed.** A client had 3,000 calls waiting for a shard without a leader. Just after it had moved to another node, a commit to a healthy shard took 200 ms in place of 3.

**Cause.** A node refuses none of such calls during an ordinary change of leader, and counted that time from the first call that it saw itself. So the moved calls took the connection's whole credit for a time-out.

**Fix.** A node with a replica counts from when that lost its leader, and tells the nodes that forward to it (`route/group.go`). The first attempt had only the former, and failed whenever the client chose a node without a replica.

**Test.** `scenario.TestCallsForALeaderlessShardHoldUpNoOthersAtANodeThatHasHadNone`.

**Cost.** None.
