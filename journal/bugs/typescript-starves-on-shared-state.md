# TypeScript processes that shared a state directory starved each other

Status: fixed

## Who found it

Independent testing of the clients. No release had it.

## How it showed

With three processes on one busy object, reads ran out of time without ever being sent.

## Cause

A call has the shard judge each proof that another process's head has displaced. It went on until none was left, but looked at the disk after each answer, and found another.

## Fix

A call has only the proofs judged that it finds at its start, all side by side. Calls that run together share those questions.

## Test

The test of a call beside another process's heads, in `clients/typescript/test/links.test.ts`.

## Cost

Such a call still takes one more round trip.
