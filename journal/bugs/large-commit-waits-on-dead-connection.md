# A large commit waits long on a dead connection

Status: open

## Who found it

Independent testing with a record of clients' calls.

## How it showed

A connection died silently during a commit of 1 MiB, at a round trip of 600 ms. The client dialed no node for 48 s.

Known issue: If a connection dies silently during a large commit, the client may take a minute or more to replace it, on a distant link or after several such losses. The call may then end as unknown. Give large commits a long time-out, or repeat them with their ID from a new client.

## Cause

A ping behind a large request gets 250 ms and 64 round trips for each MiB, and four times as long after each connection that was given up so. The client can't see whether its upload makes progress.

## Fix

None was tried, for lack of time. A cap on the wait would restart a slow upload for ever, because a new connection always answers its ping first. The client must keep both connections until either answers, or the node must send notices of progress.

## Test

`TestLargeCommitLeavesADeadConnection` in `internal/testing/scenario` is expected to fail.

## Cost

None.
