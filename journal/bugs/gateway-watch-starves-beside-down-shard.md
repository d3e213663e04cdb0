# The gateway's watch withheld commits while another shard was down

Status: fixed

## Who found it

Independent testing of the gateway.

## How it showed

A poll ended with 503, 23 s after a healthy shard had committed.

## Cause

It first read each shard to its end, and then waited only for the absent one.

## Fix

Once a shard is overdue, the poll also waits for the others' versions.

## Test

`e2e.TestAGatewaysWatchBringsACommitWhileAnotherShardIsDown`.

## Cost

While a shard is down, a waiting poll reads each shard twice every 5 s.
