# A node deleted the last copy of contents from a log that was put back

Status: fixed

**Found by:** The simulator, seed 242, as traced by an independent check of the tests. It was then shown on real processes.

**How it showed.** Some contents were damaged on every replica. One node got its old log back, beside its current store, and that log had them intact. Within 16 s the node had deleted the segment.

**Cause.** The store had a placeholder and no pointer, so it pinned none of those segments. The mending of contents asked the store and the peers, but not the node's own log.

**Fix.** When a store that lacks contents is opened, the whole log is held (`wal/hold.go`). Unless the peers have all of them, the replica reads one segment in each election time-out, and lets it go once what it had is durable in the store (`replica/ownlog.go`).
A request counts only if it has the binding of a receipt in the same entry, and the checksum if that is known. So the entries of a split's parent are searched too.
Earlier releases kept no list of their placeholders, so a log that is behind its promise and ends no later than its store is always searched.
The node still can't know of damage that no scrub or read has found. Segments that are added to a current log before then are deleted unsearched.

**Attempts.** The seed was first put down to [its faults alone](simulated-faults-destroy-every-copy.md), by a search that stopped before the log came back. The first fix relied on the list of damage alone, and lost the contents behind an earlier release's placeholder.

**Test.** `sim.TestALogThatIsPutBackKeepsTheLastCopyOfContents`, `scenario.TestLostContentsAreTakenFromALogThatIsPutBack`, `TestLostContentsAreTakenFromSegmentsThatAreAddedToTheLog` and `TestAChildTakesLostContentsFromItsParentsEntries`.

**Cost.** While a replica lacks contents that no peer has, it reads its node's whole log in the background after each start and each copy, and `status --strict` fails until it has. An idle shard on a restored disk reads it once too.
A retention frees a segment only after the search has passed it. None of that was measured.
