# A short stall in the minute before a cut makes callers wait up to 17 s after the heal

Status: fixed

**Found by:** Independent testing of 0.6.

**How it showed.** The nodes answered nobody for 2.5 s, and 3 s later the fleet was cut off for 12 s. In three runs, 53 to 70 of about 800 callers in doubt waited over 4 s after the heal, and the last 15 to 17 s. Without the stall none did.

**Cause.** Probes wait in a stalled node's socket. `backlog.ponged` takes their late pongs for a deep queue in the network, and remembers that for a minute. Each probe that the cut loses then doubles the estimate, and the gaps between tries follow it.

**Fix.** The guesses are deleted. Each reply says how long its node has held the request, so a stall is no longer taken for a queue in the network, and silence never lengthens a gap. See [one-bucket](../one-bucket.md).

**Test.** `scenario.TestAnEarlierStallDoesNotDelayTheVerdictsAfterACut` allows 2 s.
