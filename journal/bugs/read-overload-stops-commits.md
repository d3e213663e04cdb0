# Twice the peak of reads serves a fifth of the peak, and stops nine commits in ten

Status: fixed

**Found by:** Independent testing of 0.6.

**How it showed.** 6,000 clients offered 30,000 `Get`s a second to one core, beside 300 commits. Four runs served 17 to 25% of the peak of reads, and 4 to 7% of the commits.

**Cause.** `endsDoubt` counts every read. So reads pass no gate, may use all of their time in a line, and get three places in four. Their queue keeps the gates of the writes closed.

**Fix.** Reads have their own [credits](../credits.md), and their own line, which comes last. So their queue holds back only reads. Those [still fall short of their peak](overload-falls-short-of-peak.md).

**Test.** `scenario.TestAnOverloadOfReadsDoesNotStopCommits`. Without the fix, 27 of its 90 commits got through.

**Cost.** In an overload of reads, a `Head` or a `Get` may fail with "the cluster is overloaded, so nothing was sent".
