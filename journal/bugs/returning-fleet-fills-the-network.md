# A returning fleet that fills the network costs shards their leaders

Status: open

**Found by:** `fleet-return` with 12,000 clients, on a loopback that was [limited to 20,000 packets a second](../packets-of-a-crowd.md).

**How it showed.** Round trips took 1 s, a fifth of all packets were dropped, and shards lost their leaders. In two runs of four the fleet was not back after 55 s.
In a simulated scene with 900 appliances and 1,500 packets a second, a client that was already connected waited 16 s for one commit. With 400 and 800, no node led the shard at consecutive looks for about 4 to 5 s, in each of three seeds.

**Cause.** Raft's messages and the anchors' writes wait in the same queue as the fleet's packets, and are lost with them. Nodes pace handshakes by their processors, and not by the network.
We think that the waiting clients' pings and retries then keep the network full, but did not confirm that.

**Attempt.** Retries that back off by up to eight round trips (`3bc03783`) brought the fleet back after 31 s in one run. We did not keep that.

A fleet with tickets needs far fewer packets, and [came back with none dropped](../storms-by-datagram.md#a-network-that-is-short-of-packets) where TLS lost tens of thousands. Priority for the servers' packets made it worse.
A larger fleet with tickets did the same, and [now backs off](../a-crowd-on-a-full-network.md). In a harsh model its shards still lost their leaders for 13 s.
That was not enough where the network's queues hold many seconds. [900,000 appliances with watches](../return-of-a-million.md#where-the-time-went), on hosts that passed 100,000 packets a second, had not recovered after 80 s.
Clients now [double their waits there](../deep-queues.md). A model of 10,000 then recovers, but its shards have no leaders for half a minute or more. [At full size](../return-of-a-million.md#with-clients-that-double-their-waits), 99% had their heads after 131 s, and the lost site's return then cost shards their leaders again.
With [watches that need no connection](../watches-by-lease.md), the 900,000 came back in 21 to 26 s. No node lost an anchor meanwhile, and no replica left its group.
The bug remains for clients without UDP or tickets, which is what the test has. Their SYNs and `ClientHello`s arrive before any node has a say, and they have heard of no pace.

**Test.** `scenario.TestAReturningFleetThatFillsTheNetworkCostsNoShardItsLeader` is expected to fail, and did with each of 16 seeds. It ends at the first loss of the leader.
Its network has no congestion control, and charges nothing for a packet that is sent again. So it shows how the trouble starts, and not how long it would last.
