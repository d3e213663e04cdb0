# Read errors that passed made a retention delete the contents of heads

Status: fixed

**Found by:** Independent testing of the core.

**How it showed.** With a contents retention, every node's reads of its log failed for 45 s, and then worked again. No byte was damaged, but the contents of confirmed heads were gone for good.

**Cause.** A sweep moves the contents that stay out of the log, and then lets their segments be deleted. It put a placeholder for any that it could not read, and let those segments go too.

**Fix.** Such contents keep their pointers, and their segments stay. Each later sweep tries again, until they have been read, mended from a peer, or replaced (`store/sweep.go`).

**Test.** `store.TestASweepKeepsTheSegmentsOfContentsThatItCannotRead`

**Cost.** A segment with a head's damaged contents stays until the first sweep after those have been mended or replaced.
