# A fleet that overloads its nodes makes the overload worse

Status: open

**Found by** the fault run `rotation-storm`, with its servers and its 60,000 clients on five cores.

Known issue: When all nodes are so overloaded that a request waits for seconds, clients take them for dead, and each dials and pings a few others. Those handshakes take time from commits, and an admin's call may time out, though no verdict is wrong. Give the nodes enough cores for the fleet's peak.

**How it showed.** The rate fell to between 1,800 and 6,600 commits a second, of 20,000 offered, and a rotation got no answer. [The earlier work on this](../fleet-overload.md) has the runs, and what was tried.

**Cause.** A ping waits in the same queue as the requests, so a busy node looks like a dead one.

**Fix.** In part. A client used to move its calls as soon as another node had shaken hands, so it lost its place in one queue and added to another, again and again.
It now leaves a silent node only for one that answers a ping first (`internal/client/link/trial.go`).

The dials remain. A client that has heard nothing can't tell a long queue from a node that hangs, and it must leave that within a second. So no client alone can avoid them.
A node would have to write to every connection twice a second, just when it has no time to read them.

**Test.** In the root package, 100 commits that need 5 s in all took 990 new connections and 2,177 requests, and 90 had no verdict after 50 s. They now take 264 and 461, and all get their verdicts.
`TestFleetGetsItsVerdictsFromNodesThatAreOnlyBusy` asserts that, and `TestFleetAddsNoWorkToNodesThatAreOnlyBusy` is expected to fail for the dials.
They show the clients' side only, since scripted nodes have none of a real node's defences. `rotation-storm` has not been run again.

**Cost.** Leaving a silent node takes one more round trip.
