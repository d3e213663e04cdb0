# A restored cluster does not begin to serve while its disks are very slow

Status: open

**Found by** `e2e.TestFixtures`, on a host that other tests had overloaded.

**How it showed.** A restored cluster was still "taking its date" after 90 s. With every `fdatasync` of real processes delayed by 100 or 200 ms, one served after 9 or 25 s. With 300 or 450 ms it had not served after 90 s.
The simulator agrees.

**Cause.** Until its first write, a restored cluster takes a new date whenever a node may have been out of touch with the control group for 2 s (`cluster/dating.go`).
A node shows its touch with one log entry after another, and counts from asking for one to the answer for the next. On such disks that always takes over 2 s.

**Tried.** A longer limit. With 9 s, the simulated cluster serves on syncs of 500 ms. But another restore of the same backup needs only 2 s to serve.
It could decide IDs within a break that goes unnoticed, and they would get a second verdict. So the limit stays.
Showing the touch without a write was not tried.

**Test.** `scenario.TestARestoredClusterServesOnSlowDisks`.

Known issue: A restored cluster serves nothing, and says that it is taking its date, for as long as its disks take about 300 ms or more for each sync. Nothing is lost. Take other load off the disks until a client has made the first write.
