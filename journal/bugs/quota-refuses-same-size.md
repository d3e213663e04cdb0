# At its live limit, a client could not replace contents with as many bytes

Status: fixed

## Who found it

Independent testing with the faults that other systems have met in the field.

## How it showed

A client over a lowered limit rewrote objects with contents of the same size. 25 of 32 were refused.

## Cause

A head counts as its whole logged request, rounded up to 64 bytes. A request that replaces a version is longer than one that creates it.

## Fix

Before the leader refuses a commit for live bytes, it reads the object's head. If that is the same client's, and its contents are no smaller, the commit passes.

Counting only the contents would have changed what replicas store for an entry. Allowing some slack would have let an object grow by that much with each commit.

## Test

`TestClientOverItsLiveLimitReplacesContentsOfTheSameSize` in `internal/testing/scenario/admission_test.go`.

## Cost

One read of the head for each commit that would be over the limit. It was not measured.
