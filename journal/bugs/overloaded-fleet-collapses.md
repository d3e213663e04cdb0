# A fleet that overloads its nodes makes the overload worse

Status: fixed

**Found by** the fault run `rotation-storm`, with its servers and its 60,000 clients on five cores.

**How it showed.** The rate fell to between 1,800 and 6,600 commits a second, of 20,000 offered, and a rotation got no answer. [The earlier work on this](../fleet-overload.md) has those runs.

**Cause.** There were three.

- A ping waits in the same queue as the requests, so a busy node looked like a dead one, and each client dialed others.
- A new connection waited for its loop behind every notice of a rotation. So admins got no answer, and nodes took their links for broken.
- A client whose time-out was about one rotation of the loop had each retry read just too late.

**Fix.** A first fix had a client leave a silent node only for one that answers a ping (`internal/client/link/trial.go`). In a scripted test, 100 commits then took 264 new connections in place of 990.
We thought that the rest would need a write to every connection twice a second. But one write is enough if it says [for how long it holds](../signs-of-life.md).
A loop now also takes on the connections of nodes and admins first, and reads a late caller's retry ahead of the rotation. [The runs](../shedding-late-calls.md#rotation-storm-on-five-cores) show what each did.

**Test.** `TestFleetAddsNoWorkToNodesThatAreOnlyBusy` in the root package has the clients' side, with no new connection.
In `frontend`, the nodes' side is in `TestALoopThatIsBehindTellsTheClientsThatWait`, `TestAnAdminsNewConnectionDoesNotWaitBehindNoticesToACrowd` and `TestRetryOfARequestThatWasReadLateGoesAheadOnce`.

**Cost.** If a node fails while it is overloaded, its clients leave it up to 10 s later.
