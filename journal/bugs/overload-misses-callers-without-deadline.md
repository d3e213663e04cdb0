# An overload does not hold back callers that give up without stating a deadline

Status: open

## Who found it

A review of [an earlier fix](overload-collapses-without-the-gate.md).

## How it showed

A Go program cancels a context that has no deadline after 1 s. Its writes are sent into a queue of 2 s, and end in doubt. The TypeScript client of release 0.4 states no deadline either. Every verdict is true.

## Cause

The gate and the nodes go by the time that a call says it has. Until it is cancelled, such a call is the same as one that will wait for good, and must be served.

## Fix

None has been built. A client could go by how soon its last calls were cancelled, but that is a guess, and would hold back the patient callers that share it. Holding back every call without a deadline would starve those behind any that have a long one.
Give the context a deadline. The command, the gateway and today's TypeScript client state theirs.

## Test

`scenario.TestAnOverloadLeavesNoWriterInDoubtThatCancelsWithoutADeadline` is expected to fail.

## Cost

None.
