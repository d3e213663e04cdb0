# A node that had missed a revocation turned all its clients away for seconds

Status: fixed

**Found by:** The scenario `TestRevocationNeedsNoControlGroupToLast`, with 9 of 120 seeds.

**How it showed.** The control group was down, and a node had lost the newest map in a power cut. It answered `BUSY`, where the test wanted `DENIED`. No revoked client was served.

**Cause.** A shard turns back every call that was checked against a map from before its last revocation. Without the control group, a node gets a map only by comparing with a random peer every 2.4 to 4.8 s.

**Fix.** A node whose call is turned back for that reason compares maps at once, and again for as long as that happens (`cluster/gossip.go`).
The scenario was also wrong to allow no `BUSY` at all, since a node can't know of a map that it never saved. It now allows that for 3 s, and nothing else but `DENIED`.

**Test.** `scenario.TestANodeThatMissedARevocationFetchesTheMapWithoutTheControlGroup`.

**Cost.** Such a node opens up to 27 connections a second until it has the map.
