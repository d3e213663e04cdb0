# Clients of starved nodes add handshakes to an overload

Status: open

## Who found it

A review of the journal.

## How it showed

On nodes with a fraction of a core, a fleet made 0.14 to 0.28 new connections for each client.

In 0.6, with a quarter of a core under 12,000 idle clients, each client dialed about once. The nodes got 21 to 45 calls for each commit, most of them probes, and made 73 to 232 commits a second.

## Cause

A node that gets no processor time sends no signs of life, so its clients can't tell it from a dead one.

## Fix

None is possible while a failover takes under two seconds. Take two runs in which the client's node sends nothing for 3 s. In one, only that node is paused. In the other, all are starved.
Until it dials, the client sees the same in both. It must dial in the first run, so it dials in the second too. A standing connection to a second node would not help, since that node is as silent when two of five have failed.
Datagrams don't end this. A client finds another node without a dial, but silence may also mean that UDP has stopped passing, so it dials after 700 ms. It does so [less and less often](../pacing-tries.md), and a node that reads datagrams late [lets in few such dials](../starved-fleets.md).
The probes and dials are [the same loop as on a full network](crowd-keeps-network-full.md). A prototype that paid for all tries from one bucket made 1,667 to 2,118 commits a second with no dial, but its slowest failover took 2.5 s.

## Test

`scenario.TestAStarvedNodeGetsNoNewHandshakes` is expected to fail. It shows the dials, and not the loss of commits.

## Cost

None yet.
