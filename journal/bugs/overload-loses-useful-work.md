# An overload takes a fifth to a half of a fleet's commits, and leaves thousands in doubt

Status: open

**Found by:** Independent testing of 0.6.

**How it showed.** 12,000 clients offered 2.3 times the peak for 8 s, with a patience of 1 s. Three runs served 49, 65 and 80% of the peak, and left 4,205 to 6,962 calls unknown.

**Cause.** A useful commit costs the nodes 2.2 to 3.6 calls, against 1.5 at the peak. `callBack` opens 16 gates a millisecond whatever the node can serve, and each frees all of a client's writes. Each call that waits 200 ms brings a probe, and each late commit a `Resolve`.

**To try.** Give one credit for one call, only while the node has room, and send no probes. A prototype served 84 to 100% of the peak, and left 1 to 49 calls unknown.

**Test.** `scenario.TestAnOverloadFromAFleetKeepsItsUsefulWork` is expected to fail. It asks for 90% of a rate that the cluster has just served, with under 0.1% of the commits unknown. Its nodes take time only for clients' datagrams.
