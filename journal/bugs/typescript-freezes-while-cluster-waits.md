# A TypeScript program froze while its cluster waited for `resume`

Status: fixed

## Who found it

Independent testing of the clients. No release had it.

## How it showed

The event loop stood still for 2 s with 2,000 objects, so calls overran their time-outs.

## Cause

The client read and verified all its proofs in one step, when a node asked for them.

## Fix

It lets other work go on after each file, and connections share one reading.

## Test

The test of a waiting cluster's proofs, in `clients/typescript/test/links.test.ts`.

## Cost

None.
