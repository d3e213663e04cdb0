# Rotations that its node has missed close a client's next commit

Status: fixed

## Who found it

The independent record, with a rotation each second, links cut between nodes, and three clusters on four cores.

## How it showed

Six calls of `Commit` were closed as `key_retired` within 0.4 s of their start. Each closure was true, and had its proof. The guarantees name only a request that waits through two rotations, or an emergency.

## Cause

A client takes its keys for fresh until its node announces a rotation, for half a period or until the next is due. A node that is cut off from its peers still answers pings, and announces nothing.
The simulator shows that with two rotations on request. We did not prove that the six had the same cause.
On schedule, rotations are at least half a period apart, so a request has that long. That is 0.5 s in the record's setting, and five minutes by default.

## Fix

A `Commit` says in its first request that it would seal its contents again (`would_reseal`). If that request's keys are retired, the leader answers with new keys in place of a closure, as it does for a [provisional](../provisional-wraps.md) one.
The client sends a second copy, with the same ID, expected head and writer, and a new data key. The flag is not logged, so no entry is applied differently. The Go and TypeScript clients both set it.

| Option | Outcome |
|---|---|
| Fetch keys before each commit | Not built. Every commit would take another round trip. |
| A node that is cut off tells its clients to doubt their keys | Not built. It races with the rotations, and does nothing for a connection that has died silently. |
| Turn back only a request that has not waited | Not built. Only clocks could tell the two apart. So a running `Commit` that has waited through two rotations now commits too. |
| Turn back every request with retired keys | Not built. Clients of earlier releases need a verdict, and so do a prepared request and a saved one, whose contents the call may lack. |
| Wrap the same data key again | Not built. The leader would have to hand out keys of any age. |
| Build the second copy like a new attempt | Wrong. It takes its fence from the reply, so an old `Commit` would displace a session that was opened to fence it. A broken rule shows that. |

An ID that has its answer gets it at once, so a fleet that returns with lost replies uploads and syncs nothing more. An emergency still closes the request, as it is meant to.
The second copy has no flag. Otherwise a request that always takes two periods to arrive would never end.

## What is left

A request is still closed if its client missed an emergency rotation, or missed one rotation while the next was already in the log ahead of the request.
It is also closed if its client, its node or its leader is of an earlier release.

## Test

`TestACommitAfterRotationsThatItsNodeHasMissedIsNotClosed` and `reseal_test.go`, in `internal/testing/scenario`.
`TestProvisionalRequestHeldAcrossRotations` required a closure after two rotations. It still does after a crash, and otherwise requires a commit under the active key.

## Cost

Each `Commit` sends three more bytes. One with retired keys costs the leader a look-up of its ID, and its client a second sync and upload, which a retry under a new ID cost too.
