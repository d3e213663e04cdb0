# Some calls of a client that had spent its overdraft were never served

Status: fixed

**Found by:** independent testing of the clients. No release has it: it came with the daily bound on [a client's slowed calls](reader-fills-the-disk-past-its-quota.md).

**How it showed.** A client had no growth left, and had spent the allowance for small calls too, so it earned about one a second. Of 507 resolves by 8 callers, 54 timed out after 30 s, though a turn for each would have taken 8 s.

**Cause.** A slowed call was turned away, and what was repaid went to whichever came next. A caller that had just been served came back without a pause.

**Fix.** The leader remembers the order of each client's waiting calls, and admits one when what has been repaid covers it and those ahead of it (`internal/server/quota/queue.go`). It still holds no call.

**Test.** `quota.TestCallersWithoutAnOverdraftAreServedInTurn` and `quota.TestAbandonedCallsHoldNoPlaceForLong`. On real processes, built to start with the allowance spent, 34 of 303 such resolves timed out before. Now none of 268 did, and the longest took 8.3 s.

**Cost.** A call that has been given up keeps its place for up to 6 s. A line has 256 places, of 24 bytes each.
