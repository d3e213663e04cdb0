# A client with short deadlines never left a node that could not reach its leader

Status: fixed

## Who found it

Independent testing with a record of clients' calls.

## How it showed

With the link between two nodes cut, 8 to 13 of 48 clients with deadlines of 1 or 2 s got no verdict for as long as the cut lasted.

## Cause

The node looks for a leader for 2.1 s before it refuses a call. By then the client had forgotten the call, and it ignored the refusal.

## Fix

A connection remembers up to 64 calls that have ended unanswered, and judges a late refusal as it does a timely one.

## Test

`TestImpatientClientLeavesANodeThatCannotReachTheLeader` in `internal/testing/scenario`.

## Cost

A few bytes for each such call.
