# A fleet that overloads its nodes makes the overload worse

Status: open

**Found by** the fault run `rotation-storm`, with its servers and its 60,000 clients on five cores.

Known issue: When all nodes are so overloaded that a request waits for seconds, clients take them for dead, dial others and send their requests again. Commits then fall well below what the nodes can do, and an admin's call may time out, though no verdict is wrong. Give the nodes enough cores for the fleet's peak.

**How it showed.** The rate fell to between 1,800 and 6,600 commits a second, of 20,000 offered, and a rotation got no answer. [The earlier work on this](../fleet-overload.md) has the runs, and what was tried.

**Cause.** A ping waits in the same queue as the requests, so a busy node looks like a dead one.

**Fix.** Nothing more was tried. A node would have to show that it is alive without reading each connection, or clients would have to wait longer when every node is silent.

**Test.** `TestFleetAddsNoWorkToNodesThatAreOnlyBusy` in the root package is expected to fail. There, 100 commits that need 5 s in all
took 990 new connections and 2,177 requests, and 90 had no verdict after 50 s. It shows the clients' side only: its scripted nodes
serve every request that they have read, even one whose connection has closed, and have none of a real node's defences.

**Cost.** None.
