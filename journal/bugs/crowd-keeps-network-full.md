# A crowd that needs seconds of a narrow network keeps it full

Status: open

**Found by:** Independent testing of 0.6.

**How it showed.** 8,000 idle clients each committed once within a second, through 10,000 packets a second with a deep queue. After 16 s, 1 to 2% had a verdict. Each client cost 18 datagrams and 1.5 dials, where it needs 4 and none.

**Cause.** `path.review` probes after 200 ms, probes another node after 400, and dials after 700. All that is sent before any pong can tell of the queue, and each pong earns six more tries. If the servers share that queue, [shards also lose their leaders](returning-fleet-fills-the-network.md).

**To try.** Send no probes, pay for all tries from one bucket, and let an idle client start with an empty one. With a prototype of that, all had their verdicts, with a p99 of 4.3 to 5.2 s.

**Test.** `scenario.TestACrowdGetsThroughANarrowNetwork` is expected to fail, and passed with that prototype. 99% must have a verdict within 20 s. Only the clients' own packets wait in its line, so its crowd needs 5 s of that. One that needs 3 s gets through.
