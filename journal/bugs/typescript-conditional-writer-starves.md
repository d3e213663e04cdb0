# A distant TypeScript loop of `get` and a conditional `commit` never won

Status: fixed

## Who found it

The independent record.

## How it showed

Over a round trip of 200 ms, beside a near writer, 0 of 20 tries committed.

## Cause

The leader gives a closed commit a turn only if it asks for one, and only the Go client asked.

## Fix

The TypeScript client asks too, once its caller has come back promptly on the newer head.

## Test

The test of a distant loop in `clients/typescript/test/links.test.ts`.

## Cost

Other writers wait for that turn. A shell's loop got none until [a later fix](shell-loop-starves.md).
