# A call is not a connection

## The problem

A call's origin was implied. One without a connection was the node's own, so its request's `for_admin` was believed, and one without a deadline was forwarded. A call that came by datagram would have had neither.
Rights, size limits and handlers were in four switches, in three packages, and nothing checked that they agreed.

## The design

| Question | Options | Choice |
|---|---|---|
| How can only `access` make a caller? | An exported constructor with a test that bans it elsewhere; a token type in an internal package; or `access` below `call` | The last, which the compiler checks. It made `access` return refusals in place of answering, and moved all that needs a connection to `session`. |
| Where is the table of kinds? | In `call`, with an enumeration of handlers; or in `node`, with the functions | In `node`. An enumeration would have needed the same switch again. Rights and limits are values of `access`, so a row has all three. |
| Does a request keep its trusted fields? | Clear them, and pass the caller to the ledger; or overwrite them | Overwrite them, in `Caller.Stamp`. A request is also the form that is forwarded and logged, and those bytes must not change. |
| Who owns a call's memory? | The transport | Its own struct embeds the call, and is the call's `Replier`. So neither that nor the admission allocates. |

A name's listings and followers' calls are now counted while they are under way, and not on its connections.

## What it found

- The first admin's `checked` was never overwritten, since only revocable callers were marked. `relay`, `unhurried` and the log's own fields reached the shard as the client had sent them, and were harmless only because later code ignored them.
- A call that was shed had no deadline yet, so it counted as forwarded, and was missing from the node's count of failures.
- An idle client's ping had a loop of its own, in which "for ever" was the shortest wait. So it dialed without a pause for as long as an outage lasted.

The simulator's network still has no lost, repeated or reordered packets. Nothing would use them until there are datagrams.
