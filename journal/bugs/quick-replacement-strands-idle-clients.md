# An idle client loses a cluster whose nodes are all replaced quickly

Status: open

## Who found it

The scenarios, when datagrams became the default. In release 0.5 a running client was connected, and was told of each new node.

## How it showed

A small cluster's three nodes were replaced one after another, within seconds. An idle client, whose profile named only those, could not reach it again.

## Cause

A client without a connection learns of nodes when it pings: every 15 to 30 s, or every 2 to 4 minutes on a distant link. Every node that it knew had gone by then.

## Fix

None has been built. `node remove` could keep the oldest node until a newer one has been in the map for over 4 minutes, as it [already waits](idle-client-stranded.md) after a dead node's removal.
Wait five minutes before you remove the last of the old nodes, or put DNS names or a load balancer in the profiles.

## Test

`scenario.TestAnIdleClientWithoutAConnectionHearsOfNewNodes` is expected to fail.

## Cost

None.
