# A write that waited in the gateway's socket committed after `reconcile`

Status: fixed

## Who found it

Independent testing of [an earlier fix](write-passes-reconciles-fence.md).

## How it showed

A dead program's write of 600 kB to a paused gateway committed after `reconcile` had said that none could. So did a write that was pipelined behind a long poll, with no fault at all.

## Cause

The gateway took a caller that was still connected for proof that its request was new. But the end of a connection can wait behind a large body, and a caller can give a request up without closing anything.

## Fix

A write now needs a fact that shows that it was sent after its object's last `Open`. Either the listener had no waiting connection at some time between that `Open` and the request's connection, or the gateway made the ID afterwards.
Any other write gets 503, and its connection is closed. An idle gateway looks for marks every 100 ms, and `reconcile` waits for that, so a new connection after it is served.

A second look at the connection, after the body, would have missed the pipelined write. Telling whether an open connection has an unread request would need the buffers of TLS and of `net/http`.

## Test

`gateway.TestAWriteThatWaitedInItsSocketDoesNotFollowAnOpen`.

## Cost

A program that keeps its connection across a `reconcile` or an `Open`, and makes its IDs elsewhere, gets one 503. `reconcile` takes up to 100 ms longer beside a gateway, and 2 s beside a paused one. The code for Windows has been compiled, but not run.
