# A client on a lossy link takes that for a full network

Status: fixed

**Found by:** twelve real clients of an idle cluster, behind a router that dropped a quarter of the packets each way. Each made one call at a time for 80 s, with up to 3,300 bytes and a deadline of 20 s.

**How it showed.** Calls ran into that deadline, so writes ended as `unknown`. No answer was wrong. In another run, with 2% and 10% lost, no call did, and the slowest took 6.8 s.

| Client | Rounds that ended in time | That did not |
|---|---|---|
| Before it [backed off on a full network](../a-crowd-on-a-full-network.md) (`f8d2fef4`) | 723 | 0 |
| Now | 372 | 16 |
| If one served call forgets all glimpses | 587 | 12 |
| If a late dial is no sign of congestion | 500 | 13 |
| With both | 746 | 8 |
| If glimpses are no sign of congestion | 1,119 | 0 |

A round is a `Put`, and every fifth time a `Get` too.

**Cause.** A pong that ends a dark spell is a glimpse (`internal/client/link/path.go`). After three, the client takes the network to be full, and waits 4 s or more between its tries. A lossy link gives that sign too.
A call of three datagrams and its reply all pass only a third of the time, so it may need many such tries. The pongs also keep it from going over to TLS.

**Fix.** Glimpses are what let a returning fleet stop filling its network. A client can't tell the two apart by its own packets, so a glimpse now counts only if [its node has seen many clients in silence](../starved-fleets.md#a-lossy-link).

**Test.** `scenario.TestALossyLinkToAnIdleClusterLeavesNoCallInDoubt` allows 10 s for a call that meets eight fades. Before, with eight seeds, that took 29 to 55 s, and 4.4 s without the glimpses.
