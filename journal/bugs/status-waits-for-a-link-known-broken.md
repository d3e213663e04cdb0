# `status` waited for a new test of a link that was known to be broken

Status: fixed

**Found by:** The simulator, with seed 510060 at `e5177749`.

**How it showed.** A path between two nodes dropped large packets. A status with no deadline gave no answer in 10 s.

**Cause.** A status has each node test its links again. A test of such a link ends only after three time-outs. Beside a broken link, a node's time-out also follows round trips that were slow only twice. Two from just after its restart had taken 2 s, so the time-out stood at its limit of 4.8 s.

**Fix.** A link that has failed its last test gets seven election time-outs to pass the next, unstretched. After that the status names it, as it would have after the failure. Any other link still gets the stretched time, so a slow one is not blamed.

**Test.** `reach.TestOnlyALinkThatIsNotKnownToBeBrokenGetsStretchedTimeoutsForItsTest`.

**Cost.** On very slow links, the first status after a repair may still name the link. The first test of a link that has just broken may still take three stretched time-outs.
