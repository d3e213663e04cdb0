# The plan of `restore --fetch` asked for half the disk that a node took

Status: fixed

**Found by:** Independent testing.

**How it showed.** Twelve nodes fetched an archive in which one object had most of the bytes. The plan asked for 29 MiB, and one node's tables had 58.

**Cause.** The plan divided an archive's bytes by hashes.

**Fix.** The archiver counts each range's bytes, and puts the counts in every header that has the state. Adding up the annexes would take a request for each segment, and would miss the segments' own bodies.

**Test.** `scenario.TestAnArchiveKnowsTheSizeOfEachPartWithoutReadingIt`.

**Cost.** About 25 bytes a range in those headers, which earlier releases ignore. The plan asks for too much where nothing was counted: what a range had before a split counts for both halves, and what release 0.6 wrote counts for every node, until the next base.
