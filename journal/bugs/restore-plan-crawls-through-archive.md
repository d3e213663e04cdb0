# The plan of `restore --fetch` read an archive one request at a time

Status: fixed

**Found by:** Independent testing.

**How it showed.** With 95 segments and 49 joins, in a bucket 20 ms away, the plan took 6.2 s and 222 reads. Verifying every byte took 0.6 s. It printed nothing meanwhile.

**Cause.** It found each segment with a change of access by a bisection in one goroutine, and each probe replayed up to 32 segments.

**Fix.** Every header has the number of the access log's last change, so a probe is one read. The search halves all its stretches side by side, with 32 reads under way, and says what it is doing. The same plan then took 0.8 s and 142 reads. A chain from each change to the one before would take fewer reads, but only in turn.

**Test.** `scenario.TestAnArchivesAccessLogIsSearchedSideBySide`.

**Cost.** A few bytes in each header, which earlier releases ignore. Probes of their segments still replay, though side by side.
