# Nodes go on serving reads that their callers have given up

Status: fixed

## Who found it

A review of tests that had been made lighter after they failed.

## How it showed

In the drill on separate machines, an audit that read 6,000 chains at once had read 82% of them when its 3 minutes ended. The same history took a minute when it was paced. The audit was then made lighter, and still is.

## Cause

No message says that a call has ended, and a request has no deadline. A node skips the disk only for a connection that has closed or is overdrawn, and a leader can't see either for a forwarded read.

## Fix

The Go client sends an `Unwatch` for a read of history or a listing that has ended, if a copy of it is unanswered. The end of a connection withdraws all its reads, and a node passes both on to the leader.
A withdrawn read skips the disk, and gets a short refusal. Older nodes ignore the message.

The client also sent a read again when it was merely queued behind the client's other reads, and each copy was served. It now sends no copy while the node is still answering earlier requests.
The drill's audit reads all chains at once again. That has not been run on separate machines.

## Test

`TestReadThatWasGivenUpIsNotAnswered` and `TestCrowdOfLongReadsIsServedOnce` in `internal/testing/scenario`.

## Cost

A node notes each read of history in a map while it is under way. That was not measured.
