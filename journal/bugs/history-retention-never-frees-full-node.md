# A history retention never freed a full node

Status: fixed

## Who found it

Independent testing of full disks, on release 0.4.

## How it showed

One node filled up, and a history retention was set. Its peers shrank, while it kept all 145 MiB and followed nothing.

## Cause

The horizon reached a store only by an entry or a finished copy, and a full replica takes neither.

## Fix

A replica that is out of room reads the horizon in its peers' statuses, and sweeps up to it (`replica/full_store.go`). It drops no record by that, since its own floor has not risen.
If records fill its disk, or versions that it never saw replaced, it [gives up its store for a smaller copy](deleted-objects-never-free-full-node.md).

## Test

`scenario.TestAHistoryRetentionFreesAFullNode`.

## Cost

Such a replica asks each peer for its status once in ten election time-outs.

One node still stayed full now and then, for [other reasons](small-disk-node-stays-out.md).
