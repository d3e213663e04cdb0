# A copy during read errors deleted the log that had the last copy

Status: fixed

**Found by:** Reading the code. A scenario then showed it.

**How it showed.** Some contents were damaged on two replicas, and intact in the third one's log. That node lost its store, and copied a peer's while its reads of the log failed. When they worked again, the segment was gone.

**Cause.** A copy searches the node's log for each placeholder that it gets. The search took an I/O error for a bad sector, and went on. The replica then rejoined, and let go of all the old segments.

**Fix.** A copy that ends with placeholders notes them durably first, and then has the log [held and searched](returned-log-loses-last-copy.md). A segment in which a read fails stays, and is tried again for as long as the contents are missing (`replica/ownlog.go`).

**Test.** `scenario.TestACopyDuringReadErrorsKeepsTheLogThatItCouldNotSearch`

**Cost.** A segment with a bad sector stays while such a replica lacks contents, and is read again every 50 election time-outs.
