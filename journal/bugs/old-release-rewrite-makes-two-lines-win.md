# Two lines both won after the second release had rewritten their log

Status: fixed

## Who found it

Independent testing of the clients and connectors.

## How it showed

A `commit --expect 0` waited for its reply, while the second release used the same state directory. A second such line resumed the first one's intent at once, and both exited 0.

## Cause

That release copies an intent to a new log without its label, which names the lock that shows it to be under way.

## Fix

A line also locks a number that follows from its object and ID. That one is tried for an intent with no label (`internal/client/intent/owner.go`).

Programs take no such lock, since it would cost an open file for each call under way. For them, such an intent is one that [two callers can get](../../docs/library.md), so programs that share a directory are upgraded together.

## Test

`intent.TestALineIsKnownToBeUnderWayWithoutItsLabel`

## Cost

One more lock for each line.
