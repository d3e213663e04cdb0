# Requests that were costly to decode delayed every client

Status: fixed

## Who found it

Independent testing of how nodes serve requests.

## How it showed

A read-only client sent refused requests of 1 MiB, nested 260,000 deep. Another client's calls took 440 to 490 ms at the median.

## Cause

The event loop decoded each frame before any check. The generated decoder has no limit on depth, and allocates a struct for as little as two bytes.

## Fix

`pb.Screen` first walks the frame of anyone but an admin or a node, and stops after 128 fields. A request with more is `INVALID`, and is never decoded. A commit has about 40.

A limit on size alone was not enough, since many requests of 4 KiB would cost as much for each byte.

## Test

`TestRequestWithManyFieldsIsRefusedUndecoded` in `internal/testing/scenario/admission_test.go`. On real processes the median is now 16 ms.

## Cost

One more pass over the fields of each client's request. It was not measured.
