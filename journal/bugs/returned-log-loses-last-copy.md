# A node deletes the last copy of contents from a log that is put back

Status: open

**Found by:** The simulator, seed 242, as traced by an independent check of the tests. It was then shown on real processes.

**How it showed.** Some contents were damaged on every replica. One node got its old log back, beside its current store, and that log had them intact. Within 16 s the node had deleted the segment.

**Cause.** From reading the code: the store has a placeholder and no pointer, so it pins none of those segments. The mending of contents asks the store and the peers, but not the node's own log.

**Attempts.** None yet. The seed was first put down to [its faults alone](simulated-faults-destroy-every-copy.md), by a search that stopped before the log came back.

**Test.** `sim.TestALogThatIsPutBackKeepsTheLastCopyOfContents` is expected to fail.

Known issue: If contents are damaged on every replica, and a node's old `data/log` is put back beside its current store, the node deletes that log's intact copy of them. Put back the whole of `data/`, and keep a copy of it.
