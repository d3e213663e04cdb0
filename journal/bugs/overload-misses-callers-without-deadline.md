# An overload does not hold back callers that give up without stating a deadline

Status: fixed

## Who found it

A review of [an earlier fix](overload-collapses-without-the-gate.md).

## How it showed

A Go program cancels a context that has no deadline after 1 s. Its writes are sent into a queue of 2 s, and end in doubt. The TypeScript client of release 0.4 states no deadline either. Every verdict is true.

## Cause

The gate and the nodes go by the time that a call says it has. Until it is cancelled, such a call is the same as one that will wait for good, and must be served.

## Fix

Every new call now waits for a [credit](../credits.md), with a deadline or without. None is starved, since credits go to clients in turn, and no call is held for over 10 s while its client begins no other.

## Test

`scenario.TestAnOverloadLeavesNoWriterInDoubtThatCancelsWithoutADeadline`

## Cost

In an overload, such a call waits in its client, and not in the node.
