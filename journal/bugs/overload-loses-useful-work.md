# An overload takes a fifth to a half of a fleet's commits, and leaves thousands in doubt

Status: fixed

**Found by:** Independent testing of 0.6.

**How it showed.** 12,000 clients offered 2.3 times the peak for 8 s, with a patience of 1 s. Three runs served 49, 65 and 80% of the peak, and left 4,205 to 6,962 calls unknown.

**Cause.** A useful commit costs the nodes 2.2 to 3.6 calls, against 1.5 at the peak. `callBack` opens 16 gates a millisecond whatever the node can serve, and each frees all of a client's writes. Each call that waits 200 ms brings a probe, and each late commit a `Resolve`.

**Fix.** [Credits](../credits.md): a client begins one call for each, and the node gives them out only as it has room. [The first second](overload-onset-leaves-writes-in-doubt.md) can still leave some in doubt, and real fleets [still fall short of the peak](overload-falls-short-of-peak.md).

**Test.** `scenario.TestAnOverloadFromAFleetKeepsItsUsefulWork` and `TestAnOverloadFromAFleetOverTLSKeepsItsUsefulWork`. Without the fix, the first left 1,130 of 6,000 calls unknown.

**Cost.** While a node rations, about one commit in four takes one more packet.
