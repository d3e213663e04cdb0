# Damaged contents were never mended from a store that was kept after a move

Status: fixed

**Found by:** Independent testing of the storage, as a suspicion.

**How it showed.** A replica was moved away from a node that was down, and that had the last copy of a version. The node returned and kept its store, but the shard, or a child of it, called the version damaged for good.

**Cause.** A replica asked only the present members of its shard and of that shard's ancestors. Only a salvage read kept stores.

**Fix.** It also asks every node for the stores that it has kept of those shards (`replica/elsewhere.go`). A row counts only if it is the request of the receipt at that position. Once the shard is whole, the node deletes the kept store, as before.

**Test.** `scenario.TestAStrictStatusWaitsUntilANodeThatReturnsHasBeenAskedForItsLastCopies`, in the cases with a move.

**Cost.** A replica with contents that no peer has connects to every node, once after each scrub.
