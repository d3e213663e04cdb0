# A restored cluster does not begin to serve while its disks are very slow

Status: fixed

**Found by** `e2e.TestFixtures`, on a host that other tests had overloaded, and again by independent testing of the clients.

**How it showed.** With every sync of real processes delayed by 200 ms or more, a restored cluster that had taken no write said that it was "taking its date" for as long as that lasted.

**Cause.** Until its first write, a restored cluster takes a new date whenever a node may have been out of touch with the control group for 2 s (`cluster/dating.go`).
A node shows its touch with one log entry after another, and counts from asking for one to the answer for the next. On such disks that always takes over 2 s.
`accept-loss` has no such limit: it reads the clocks, waits 2 s, and releases the epoch however long that takes.

**Tried.** A longer limit alone is unsafe: another restore of the same backup needs only 2 s to serve, and its IDs would get a second verdict.
Overlapping the calls served on syncs of 500 ms, but not of 800 ms, since a leader has only two entries under way.

**Fix.** A gap that the last two calls' own slowness explains keeps reads going, but the touch then counts as stretched. It never makes its date final.
The first write reads the clock at an answer of the control group, waits 2 s, and sends one change that takes that date and makes it final. That needs no touch.
A stretched node also turns away a client that has seen a later epoch, and renews the date, since that client's proof would halt the shard. On quick disks nothing changes.

**Tests.** `scenario.TestARestoredClusterServesOnSlowDisks`. `TestARestoreThatSlowDisksHideGetsNoSecondVerdict` and `TestAProofOfARestoreThatSlowDisksHideHaltsNoShard` have another restore serve within such a gap.

**Cost.** In the simulator, the first write gets its answer after 6, 14 and 28 s on syncs of 0.2, 0.5 and 1.2 s. On real processes with syncs of 0.3 s it took 11 to 13 s.
If another restore has served within a stretched gap, reads are answered under the earlier date until the first write, or until a client shows a later epoch. They have the same contents.
