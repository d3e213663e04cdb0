# A salvage can leave out the last commits before an election

Status: open

**Found by:** Work on handovers, where it showed by chance. That case is closed, since a leader now tells its commit index first.

**How it shows.** Two replicas hold an entry, and it is acknowledged. One of them votes in the next term before any disk has the commit index. The third lacks the entry, and stays in an older term. Every node then stops, and the anchors are lost. A salvage leaves the entry out, and names it in a `NOT READ` line.

**Cause.** A log offers only its last promise, so the salvage can't see that the voter held the entry in the term in which it was made. A holder in a later term counts only if every voter shows that no later leader left another entry (`settles` in `internal/server/replica/remains.go`).

**Fix.** None yet. A log could also offer its last promise of each earlier term. To count every holder would be wrong: that could apply a deposed leader's entry, whose IDs have been closed since.

**Test.** `replica.TestASalvageKeepsAnEntryWhoseHolderHasSinceVoted` is expected to fail. `rescue.TestASalvageNamesALeftOutEntryWhoseHolderHasSinceVoted` checks that the part records the gap.
