# A write just after an accepted loss stays unknown

Status: open

## Who found it

The scenarios, when datagrams became the default. In release 0.5 it took a connection that had died silently.

## How it showed

A client without a connection began a write after a loss had been accepted, and within 10 s of its last answer from any shard. The ID that the write made for itself was too old to tell, so the write ended `unknown` for good. It had not committed, and never can. The client's next write works.

## Cause

A loss raises the shard's floor, and only connections are told. A client that predicts its keys sends its write without asking first.

## Fix

`NewID` had the same gap, and now asks a node unless it has a connection, as in 0.5. So pass its ID with `WithID`.
None has been built for a write's own ID. Asking first would double the round trips of every commit by datagram. Taking a new ID after `TOO_OLD` is unsafe, since that status has no proof.
A signed statement that the ID was below the floor when its request first arrived might do. So might a shard that serves its new epoch only 10 s after every node has the floor.

## Test

`scenario.TestAWriteKnowsOfALossThatHasJustBeenAccepted` is expected to fail. `scenario.TestNewIDKnowsOfALossThatHasJustBeenAccepted` passes.

## Cost

`NewID` takes a round trip for a client without a connection, and a second if that client is cut off.
