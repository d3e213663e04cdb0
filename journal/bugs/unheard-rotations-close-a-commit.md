# Rotations that its node has missed close a client's next commit

Status: open

## Who found it

The independent record, with a rotation each second, links cut between nodes, and three clusters on four cores.

## How it showed

Six calls of `Commit` were closed as `key_retired` within 0.4 s of their start. Each closure was true, and had its proof. The guarantees name only a request that waits through two rotations, or an emergency.

## Cause

A client takes its keys for fresh until its node announces a rotation, for half a period or until the next is due. A node that is cut off from its peers still answers pings, and announces nothing.
The simulator shows that with two rotations on request. We did not prove that the six had the same cause.
On schedule, rotations are at least half a period apart, so a request has that long. That is 0.5 s in the record's setting, and five minutes by default.

## Fix

None was made. Fetching keys before each commit would cost every commit a round trip. A shard could turn such a request back for new wraps, as it does a [provisional](../provisional-wraps.md) one.
But it can't tell this request from one that has waited, and clients of earlier releases need a verdict.

## Test

`TestACommitAfterRotationsThatItsNodeHasMissedIsNotClosed` in `internal/testing/scenario` is expected to fail.

## Cost

None.
