# A write just after an accepted loss stays unknown

Status: fixed

## Who found it

The scenarios, when datagrams became the default. In release 0.5 it took a connection that had died silently.

## How it showed

A client without a connection began a write after a loss had been accepted, and within 10 s of its last answer from any shard. The ID that the write made for itself was too old to tell, so the write ended `unknown` for good. It had not committed, and never can. The client's next write works.

## Cause

A loss raises the shard's floor, and only connections are told. A client that predicts its keys sends its write without asking first.

## Fix

`accept-loss` ends only 10 s after the new shard serves, and a moment more for the map to reach every node. By then each client has either had an answer, which names the floor, or asks before it writes.
So a write that begins after the command has ended gets a good ID. One that begins while it runs may still be too old to tell, as may any write that met the lost shard. `NewID` asks a node unless it has a connection.

| Other way | Why not |
|---|---|
| Ask before every write | It would double the round trips of every commit by datagram. |
| Take a new ID after `TOO_OLD` | That status has no proof. Even a signed one would not show that no other copy had committed, in a part of the log that is now a hole. |
| Serve the new epoch only 10 s after every node has the floor | The same writes would end in the same way, and the shard would be down for 10 s longer. |

## Test

`scenario.TestAWriteKnowsOfALossThatHasJustBeenAccepted`, which now waits as the command does, and `scenario.TestNewIDKnowsOfALossThatHasJustBeenAccepted`, which does not.

## Cost

The command takes 11 s longer, though the shard serves meanwhile. `NewID` takes a round trip for a client without a connection, and a second if that client is cut off.
