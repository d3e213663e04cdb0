# A connection that stopped within a small request was never closed

Status: fixed

## Who found it

Independent testing of how nodes serve requests.

## How it showed

A connection that stalled within the only TLS record of a request was still open after 90 s. So was one that sent no `Hello`.

## Cause

The event loop looked only at its own buffer, and the part of a record lies in that of `crypto/tls`. The `Hello` had no deadline.

## Fix

The epoll socket reports whether TLS holds a part of a record, and the loop counts that as a partial request. The `Hello` has a minute. The portable poller, which systems other than Linux use, follows the records' lengths itself. It reports a part only after 50 ms, since reporting each at once cost a round for each piece of a large frame.

## Test

`TestHalfATLSRecordIsGivenUp` in `internal/server/frontend`, which also fails if a release of Go renames that buffer.

## Cost

Not measured.
