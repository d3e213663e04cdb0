# Twice the peak of reads serves a fifth of the peak, and stops nine commits in ten

Status: open

**Found by:** Independent testing of 0.6.

**How it showed.** 6,000 clients offered 30,000 `Get`s a second to one core, beside 300 commits. Four runs served 17 to 25% of the peak of reads, and 4 to 7% of the commits.

**Cause.** `endsDoubt` counts every read. So reads pass no gate, may use all of their time in a line, and get three places in four. Their queue keeps the gates of the writes closed.

**To try.** Let every new call but `Resolve` and `Lookup` wait for a credit, which a client gives to a write first. A prototype served 50 to 83% of the reads, and 58 to 90% of the commits.

**Test.** `scenario.TestAnOverloadOfReadsDoesNotStopCommits` is expected to fail. It asks for 90% of the commits, and of the reads that the cluster has room for beside them.
