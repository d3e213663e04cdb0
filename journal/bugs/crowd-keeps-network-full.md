# A crowd that needs seconds of a narrow network keeps it full

Status: fixed

**Found by:** Independent testing of 0.6.

**How it showed.** 8,000 idle clients each committed once within a second, through 10,000 packets a second with a deep queue. After 16 s, 1 to 2% had a verdict. Each client cost 18 datagrams and 1.5 dials, where it needs 4 and none.

**Cause.** `path.review` probes after 200 ms, probes another node after 400, and dials after 700. All that is sent before any pong can tell of the queue, and each pong earns six more tries. If the servers share that queue, [shards also lose their leaders](returning-fleet-fills-the-network.md).

**Fix.** Every try comes from [one bucket](../one-bucket.md), which no pong fills, and which a late answer empties. An idle client of a fleet of over 200 has one quick try, unless the network's rate is stated. That costs such a client about 4 s, once, if UDP becomes blocked.

**Test.** `scenario.TestACrowdGetsThroughANarrowNetwork`, and `TestACrowdThatFillsTheServersOwnNetworkIsServed`, in which the shard also loses its leader. The first now has a cluster that counts its fleet, as real ones do.
