# A large commit waits long on a dead connection

Status: fixed

## Who found it

Independent testing with a record of clients' calls.

## How it showed

A connection died silently during a commit of 1 MiB, at a round trip of 600 ms. The client dialed no node for 48 s.

## Cause

A ping behind a large request gets 250 ms and 64 round trips for each MiB, and four times as long after each connection that was given up so. The client can't see whether its upload makes progress.

## Fix

A node now sends notices while a request is arriving, and says in its `Hello` that it does. With such a node, a large request adds at most 8 s to the wait for a pong,
and each notice starts the wait afresh. The client also sends no copy of a request that is still on its way. With an older node it waits as before.

A cap without the notices would restart a slow upload for ever, because a new connection always answers its ping first.

## Test

`TestLargeCommitLeavesADeadConnection` and `TestSlowUploadIsMadeOnce` in `internal/testing/scenario`.

## Cost

A slow upload brings up to four small notices a second. One that makes no progress for 8 s beyond the usual wait starts again on a new connection.
