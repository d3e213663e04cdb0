# An upload that arrived in bursts lost its connection

Status: fixed

**Found by:** The simulator, seeds 4, 9, 16, 31 and 105 of `TestSeveralPutsOnASlowLinkGetTheirTurns`.

**How it showed.** A link delivered 16 KiB every 0.9 s. After many seconds of reported progress, the client gave its connection up, and began its uploads again.

**Cause.** A node does not report the first part of a request, so between two requests it was silent for two bursts. The client allowed for neither.
Smaller pieces in the simulator would have hidden that, but a buffering proxy delivers in the same way.

**Fix.** A connection remembers the longest gap between two reports during an upload, and waits for two of those, within the same bound of 8 s.
Before its first reports such a link can't be told from a dead one, so it may still cost a few dials of about a second each.

**Test.** `scenario.TestUploadsThatArriveInBurstsKeepTheirConnection`.

**Cost.** If a connection that has stalled during an upload dies during another, that is noticed later.
