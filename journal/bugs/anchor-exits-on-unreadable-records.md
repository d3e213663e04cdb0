# An anchor with a bad sector in one file of records never started

Status: fixed

**Found by:** Independent testing of the core.

**How it showed.** After a power cut, one of three anchors could not read `promises-0`, and exited at every start, though `promises-1` was whole. The other two had restarted, so no node joined.

**Cause.** A garbled file made the disk an older one, but one that could not be read was a fatal error. It is the mistake of [the witness](anchor-exits-on-unreadable-witness.md), whose fix missed these files.

**Fix.** If only one file stays unreadable for 10 s, the anchor renames it and goes on (`internal/server/anchor/unreadable.go`). The witness then shows a copy. If it can read neither, it exits and changes nothing, as `confirm-move` does for either.

The first fix deleted the file after two errors in a row. Independent testing of that fix showed that an error which passed, on two anchors, then cost their newest records, and stopped the cluster.

**Test.** `anchor.TestAnUnreadableFileOfRecordsIsSetAside`, `anchor.TestAnAnchorThatCanReadNoRecordsKeepsThem`.

**Cost.** That anchor starts 10 s late, and counts against the budget until every node has written to it.
