# An anchor with a bad sector in one file of records never started

Status: fixed

**Found by:** Independent testing of the core.

**How it showed.** After a power cut, one of three anchors could not read `promises-0`, and exited at every start, though `promises-1` was whole. The other two had restarted, so no node joined.

**Cause.** A garbled file made the disk an older one, but one that could not be read was a fatal error. It is the mistake of [the witness](anchor-exits-on-unreadable-witness.md), whose fix missed these files.

**Fix.** After two I/O errors in a row, the anchor makes the file anew, if it can read the other. The witness then shows a copy. If it can read neither, it exits and changes nothing.

**Test.** `anchor.TestAnUnreadableFileOfRecordsCountsAsDamaged`, `anchor.TestAnAnchorThatCanReadNoRecordsKeepsThem`.

**Cost.** That anchor counts against the budget until every node has written to it.
