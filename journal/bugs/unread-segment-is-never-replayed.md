# A segment that one start could not read was never replayed

Status: fixed

**Found by:** Independent testing of the core.

**How it showed.** After a crash, the nodes started while the newest file of each log could not be read, or was missing. Once it was whole again the shard still refused service, even after a restart, and a salvage lacked its commits.

**Cause.** The first batch of a segment lists the older ones to replay. The start that had missed the file wrote a list without it, and every later start trusted that list.

**Fix.** A stale replica that no peer can help reads the log again, as it was at the end of the start in which it made its promise (`wal/overlooked.go`). It does so until no read fails. A salvage does the same.
A file that was missing is found at the next start.

**Test.** `scenario.TestALogThatCouldNotBeReadAtAStartIsReadAgain`, `TestASegmentThatWasMissingAtAStartCountsOnceItIsBack` and `TestASalvageReadsASegmentThatWasMissingAtAStart`.

**Cost.** Such a replica reads its segments once more. That was not measured.
