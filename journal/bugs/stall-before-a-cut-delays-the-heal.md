# A short stall in the minute before a cut makes callers wait up to 17 s after the heal

Status: open

**Found by:** Independent testing of 0.6.

**How it showed.** The nodes answered nobody for 2.5 s, and 3 s later the fleet was cut off for 12 s. In three runs, 53 to 70 of about 800 callers in doubt waited over 4 s after the heal, and the last 15 to 17 s. Without the stall none did.

**Cause.** Probes wait in a stalled node's socket. `backlog.ponged` takes their late pongs for a deep queue in the network, and remembers that for a minute. Each probe that the cut loses then doubles the estimate, and the gaps between tries follow it.

**To try.** Delete the guesses at congestion, and pay for every try from one bucket. With a prototype of that, nobody waited over 3 s in six runs.

**Test.** `scenario.TestAnEarlierStallDoesNotDelayTheVerdictsAfterACut` is expected to fail. It allows 2 s, which the same cut meets without the stall.
