# An idle client loses the cluster after its node vanishes

Status: fixed

## Who found it

It was a known issue, and independent testing of the operator's commands showed it on real processes.

## How it showed

An idle gateway's node lost power, and all three nodes were then replaced. The gateway knew no address that was left.

## Cause

An idle client sends nothing, so it does not notice that its connection is dead, and hears no new list of nodes.

## Fix

A client's connection has TCP keep-alives, which end it 24 s after its node has vanished, or 150 s on a distant link. An idle client also pings its node within 20 minutes of silence,
which covers a proxy. After any loss it dials within 10 s, where it waited for 5 to 10 minutes. That time doubles while connections don't last, so an outage or a revocation causes no storm.

That was not enough for the case that was reported, in which all three nodes were replaced within seconds. So `node remove` notes when it removes a dead node, and keeps the oldest live one for 40 s from then.
A client on a distant link or behind a proxy may take longer to notice. Until then it is like one that is cut off, and needs one node of its last list to be there.

## Test

`TestIdleClientReplacesADeadConnection` and `TestIdleClientFollowsNodesThatAreReplacedSoonAfterItsOwnHasDied` in `internal/testing/scenario`, and `TestClientConnectionHasKeepAlives` in `internal/shared/transport`. `TestOldestNodeStaysForTheClientsOfOneThatHasVanished` in `internal/operator/deploy` has the rule for removals.
`TestBusyClientGoesToTheLeaderAndIdleClientRests` demanded that an idle client do nothing at all, which was the cause. It now allows the pings alone.

## Cost

By arithmetic, keep-alives take about 600 kB a day on a near link, and 75 kB on a distant one. Each client has one more goroutine. The idle clients of a node that dies come to the others within seconds. A removal may wait up to 40 s.

The first form of the fix hung the simulator at seed 1213. A killed task unwinds, and the redial did not release the pool's mutex on that path. Real processes were not affected.
