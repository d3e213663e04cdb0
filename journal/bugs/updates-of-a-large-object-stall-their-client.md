# Concurrent Updates of a large object stalled their whole client

Status: fixed

## Who found it

Independent testing of the nodes' limits.

## How it showed

16 goroutines of one client updated an object of 512 KiB. Single Updates took up to 12 s, and the client's other calls waited too.

## Cause

Each read that waited for its turn was charged for its reply. Six took all the connection's credit, so the node did not read the commit that they were waiting for, until its turn lapsed.

## Fix

The client's node charges only one Update's read of each object for its reply. A reply that turns out too large for the credit is refused, as before.

## Test

`TestUpdatesOfALargeObjectDoNotStallTheirClient` in `internal/testing/scenario`, at the leader and at a node that forwards. Without the fix, six turns lapse.

## Cost

A look-up in a map for each reply. It was not measured.
