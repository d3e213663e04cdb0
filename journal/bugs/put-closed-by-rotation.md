# A rotation could close a plain `Put`

Status: fixed

## Who found it

The independent record.

## How it showed

The only writer's `Put` was closed as `resolved`, if a rotation landed while its provisional request was being turned back. The closure was true.

## Cause

Neither the shard nor the client still had the key of the request's first wrap, so the write gave up.

## Fix

A write that has the request's contents seals them again, as the same attempt by the same writer. The TypeScript client does so too.

## Test

`ledgerlock.TestAPutThatCannotBeWrappedAgainIsSealedAgain`.

## Cost

None.
