# The TypeScript client kept its proofs from a cluster that was about to resume

Status: fixed

## Who found it

A review of the journal.

## How it showed

After every disk had been put back, `resume` went ahead though a connected TypeScript client had proof of a later entry.

## Cause

The client ignored a node's request for proofs, and kept none of a closure.

## Fix

It stores each shard's latest closure beside its heads, and shows the latest proof of each shard to a node that asks, as the Go client does.

## Test

Two tests of a restarted client's proofs in `clients/typescript/test/cluster.test.ts`.

## Cost

A closure writes one more small file, without a sync.
