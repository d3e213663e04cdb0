# Moving the nodes one at a time strands a running client that is idle

Status: fixed

**Found by:** Independent testing of 0.6.

**How it showed.** A gateway 60 ms from the cluster had no call while three nodes moved as the manual says, within 47 s. It then answered 503 for good. With UDP blocked, it followed the nodes.

**Cause.** An idle client has closed its connection, and checks in only every 2 to 4 minutes on such a link, or every 15 to 30 s on a near one. By then every address that it knows is dead. [`node remove` waits for that](quick-replacement-strands-idle-clients.md), but `move` needs no cluster, and does not.

**Fix.** The map dates each node's move, from feature level 5. Moves and additions now share one rule (`pb.News`): the last node whose address every client has must stay until idle clients have checked in.
`node remove` waits for that, as before. `status` does not show the node that has moved last as `ok` meanwhile, and that is what the manual has an admin wait for.

`move` itself can't refuse in time: it runs once the node has stopped. An admin who does not wait still strands idle clients, until their profiles are moved.

**Cost.** Moving all nodes one at a time takes at least 4.5 minutes.

**Test.** `scenario.TestAnIdleDistantClientFollowsNodesThatMoveOneAtATime`, and `deploy.TestTheLastNodeAtItsOldAddressStaysUntilIdleClientsHaveHeardOfAMove` for a removal after moves.
