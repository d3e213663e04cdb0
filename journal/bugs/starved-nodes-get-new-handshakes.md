# Clients of starved nodes add handshakes to an overload

Status: open

## Who found it

A review of the journal.

## How it showed

On nodes with a fraction of a core, a fleet made 0.14 to 0.28 new connections for each client. Notices and news for watchers also queue without a bound while a loop is behind.

## Cause

A node that gets no processor time sends no signs of life, so its clients can't tell it from a dead one.

## Fix

None yet. A longer wait would slow every failover.

## Test

`scenario.TestAStarvedNodeGetsNoNewHandshakes` is expected to fail.

## Cost

None yet.
