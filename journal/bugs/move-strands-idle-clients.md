# Moving the nodes one at a time strands a running client that is idle

Status: open

**Found by:** Independent testing of 0.6.

**How it showed.** A gateway 60 ms from the cluster had no call while three nodes moved as the manual says, within 47 s. It then answered 503 for good. With UDP blocked, it followed the nodes.

**Cause.** An idle client has closed its connection, and checks in only every 2 to 4 minutes on such a link, or every 15 to 30 s on a near one. By then every address that it knows is dead. [`node remove` waits for that](quick-replacement-strands-idle-clients.md), but `move` needs no cluster, and does not.

**To try.** Record the time of a move in the map, as `node add` does, and have `status` complain until idle clients have had `link.ChecksInWithin` to hear of it.

**Test.** `scenario.TestAnIdleDistantClientFollowsNodesThatMoveOneAtATime` is expected to fail. It moves each node once the status has no problem, and first passes over TLS.
