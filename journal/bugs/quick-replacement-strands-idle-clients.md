# An idle client loses a cluster whose nodes are all replaced quickly

Status: fixed

## Who found it

The scenarios, when datagrams became the default. In release 0.5 a running client was connected, and was told of each new node.

## How it showed

A small cluster's three nodes were replaced one after another, within seconds. An idle client, whose profile named only those, could not reach it again.

## Cause

A client without a connection learns of nodes when it pings: every 15 to 30 s, or every 2 to 4 minutes on a distant link. Every node that it knew had gone by then.

## Fix

`node add` notes in the map which nodes are new, and since when. `node remove` keeps the last of the older ones until 4.5 minutes after the latest addition, as it [already waits](idle-client-stranded.md) after a dead node's removal.
A cluster that is wholly on loopback has no distant clients, and waits 40 s.

We also thought of having the node tell its clients, but a NAT has forgotten them by then. Or a node could record when its clients will next ask. It would lose that in a restart, which their tickets survive.

A client that is off or cut off meanwhile still needs one node of its last list, as in 0.5. So does one whose last old node dies.

## Test

`scenario.TestAnIdleClientWithoutAConnectionHearsOfNewNodes`, on a near link and a distant one. It used to change the map directly, and now waits for as long as the command does.
`deploy.TestTheLastOlderNodeStaysUntilIdleClientsHaveHeardOfTheNewcomers` has the rule.

## Cost

Replacing all of a cluster's nodes takes at least 4.5 minutes.
