# The TypeScript client forgot an ID that could still commit

Status: fixed

## Who found it

Independent testing of the TypeScript client, and a review of the design.

## How it showed

After a call with other contents had got a stored request refused, `pending()` was empty, and the first contents later committed.
Also, `resolve` closed an ID on a misspelt object though the client had committed it on another, and stayed `unknown` for an ID with a damaged intent.

## Cause

Its rules were written apart from the Go client's. It dropped the intent after any answer that it reported, and looked for an ID only among its intents.

## Fix

A refusal of the stored contents keeps their intent. `resolve` also looks at the proven heads, and treats a damaged intent as lost.

## Test

The tests of pending and of damaged intents in `clients/typescript/test/cluster.test.ts`. One table of cases, `e2e/testdata/client-cases.txt`, now runs against the library, the command, the gateway and this client.

## Cost

Resolving an ID on an object of which the client knows nothing reads every head's file.
