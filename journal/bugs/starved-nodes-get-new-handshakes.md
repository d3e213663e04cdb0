# Clients of starved nodes add handshakes to an overload

Status: open

## Who found it

A review of the journal.

## How it showed

On nodes with a fraction of a core, a fleet made 0.14 to 0.28 new connections for each client.

## Cause

A node that gets no processor time sends no signs of life, so its clients can't tell it from a dead one.

## Fix

None is possible while a failover takes under two seconds. Take two runs in which the client's node sends nothing for 3 s. In one, only that node is paused. In the other, all are starved.
Until it dials, the client sees the same in both. It must dial in the first run, so it dials in the second too. A standing connection to a second node would not help, since that node is as silent when two of five have failed.
Datagrams don't end this. A client finds another node without a dial, but silence may also mean that UDP has stopped passing, so it dials after 700 ms. It does so [less and less often](../pacing-tries.md), and a node that reads datagrams late [lets in few such dials](../starved-fleets.md).

## Test

`scenario.TestAStarvedNodeGetsNoNewHandshakes` is expected to fail.

## Cost

None yet.
