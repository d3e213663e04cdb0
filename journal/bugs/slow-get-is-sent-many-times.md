# A large Get on a slow link was downloaded three times

Status: fixed

## Who found it

Independent testing of the library.

## How it showed

At 500 kbit/s, a small `Put` that followed a `Get` of 1 MiB failed after 30 s, behind further copies of the reply.

## Cause

A request was sent again after a time that allowed only for its own size, even while its reply was arriving.

## Fix

A copy is put off while a slow frame is arriving, and while the request is still queued. Frames that begin over a minute after the request don't count, so other traffic can't strand a request that was lost.

## Test

`TestSlowReplyIsNotAskedForAgain` in `internal/testing/scenario`.

## Cost

On a slow link, a request that a node has lost may be sent again up to about a minute later.
