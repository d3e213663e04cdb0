# In TypeScript, calls to a shard that was down ended the uploads to others

Status: fixed

## Who found it

Independent testing of the TypeScript client.

## How it showed

A commit of 600 kB on a slow link stayed `unknown` for a minute, beside ten reads of another shard.

## Cause

Each `UNAVAILABLE` destroyed the only connection.

## Fix

Such a connection takes no new calls, and ends once those under way have.

## Test

The test of a call that gets `UNAVAILABLE` in `clients/typescript/test/links.test.ts`.

## Cost

A client may have several connections for a while.
